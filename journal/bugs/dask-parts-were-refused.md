# Dask's CSV parts were refused as unfinished downloads

**Found by** a model that tested the clients. 888d8f9 read them.

**How it showed.** `to_csv(DIRECTORY)` writes `0.part`, `1.part` and so on. The job failed with "0 is still being written", or stalled with `--expect-files`.

**Cause.** Every name with the suffix `.part` counted as a file in transit.

**Fix.** Up to five digits before that suffix are a part's index.

**Cost.** An unfinished download of a file whose whole name is such a number is read, as in 888d8f9.

**Test.** `DeliveryCheckTest.ReadsPartsThatAreNamedByTheirIndex`.
