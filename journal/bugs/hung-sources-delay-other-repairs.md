# Hung files of one job delay the repair of others (open)

**Found by** a model that tested the fix for hung repair writes.

**How it showed.** One job's files hung on one node, and two other nodes were killed. After 180 s over 200 blobs of another job still had one copy; without the hang, none
after 15 s. Nothing was lost, and repair did progress.

**Cause.** By reading: a copy from a hung file holds one of its target's two slots for about 30 s, until the read fails. Failures are recorded per blob, not per source.

**Not tried.** Moving a blob to the queue of retries if its only source has recently failed a read of the same job.

**Test.** `HungSourceTest.KnownIssueHungFilesOfOneJobDelayTheRepairOfAnother` is a strict expected failure on the simulated cluster. With reads that fail at once,
the other job is repaired in time. It replaced a test with processes, which was not strict.
