# Dask's CSV parts were refused as unfinished downloads

**Found by** a model that tested the clients. 888d8f9 read them.

**How it showed.** `to_csv(DIRECTORY)` writes `0.part`, `1.part` and so on. The job failed with "0 is still being written", or stalled with `--expect-files`.

**Cause.** Every name with the suffix `.part` counted as a file in transit.

**Failed try.** Accepting any name of up to five digits before that suffix. A model that tested it had an unfinished `03.part` beside `01` and `02` read as complete.

The next try required part 0, and no file whose whole name is a number. Another model had `00.part` beside `01.csv` read, and `20260105.part` beside Dask's parts.

**Fix.** Names of up to five digits are complete only if the input has part 0 of that directory, and no other name there starts with a digit.

**With `--node-local`** the job still stalled, because each node looked for part 0 in its own listing. The coordinator now applies the rule to the union of the
listings (`describe_unfinished_part`), with paths relative to each data directory. That also finds an unfinished `0.part` beside another node's `1`, which was read.
Parts in directories whose paths differ between the nodes need `--manifest`.

**Cost.** Downloads of files that are numbered from 0 are read while none of them has finished, as in 888d8f9.

**Test.** `DeliveryCheckTest.ReadsPartsThatAreNamedByTheirIndex`.
`test_node_local_dask_parts_are_read` and `test_job_waits_for_a_numbered_download`.
