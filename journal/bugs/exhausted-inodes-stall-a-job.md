# One disk without free inodes stalls a job

**Found by** a model that tested the core.

**How it showed.** On four nodes, a `dfs` job with four partitions stayed `stalled` on `No space left on device`, although three
disks had room.

**Cause.** The node reported its free bytes, so the planner kept choosing it, and excluded the healthy writers instead.

**Fix.** A file system with fewer than 256 free inodes has no free bytes, and the errors name that cause. A first try exempted file systems with fewer than 256
inodes in all, and the reproduction still failed.

**Not tried.** A user quota that `statvfs` does not show may have the same effect.

**Test.** `tests/faults/test_exhausted_inodes.py`.
