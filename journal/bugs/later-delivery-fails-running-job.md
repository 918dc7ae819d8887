# A later delivery failed a running job

**Found by** a model that read the input checks, as a lead.

**How it showed.** In a test of the coordinator: a job that lists its input again during ingest, as with synchronized copies or after one failed
read, failed with exit code 2 if a new `day.csv.part` had appeared. The manual says that an added file is not read.

**Cause.** Every listing ran the checks for a complete delivery, also one that only examines the frozen files.

**Fix.** Those listings accept an unfinished delivery. If ingest must start over, a second listing with the checks becomes the frozen input,
and the job stalls with the cause while that one is refused.

**Cost.** One more listing when ingest starts over.

**Test.** `NewFileInTransitDelaysOnlyANewFrozenInput` in `input_checks_test.cc`, and `ListingOfFrozenFilesAcceptsALaterDelivery`.
