# A scenario misses the moment of its fault

**Found by** CI, in `interrupt_heavy_starts-dfs`.

**How it showed.** The scenario failed with `rank 0 is finished` before its second fault. No promise was violated. The slowest
status of that run took 2.5 s.

**Cause.** The scenario polls the status until the heaviest start is committed in part. That state lasted 2.1 to 2.6 s in 24 runs,
so one slow reply could skip it.

**Fix.** The shim holds each segment until a status that was requested after the segment's write has been examined, and until the
fault is in force. The condition, the faults, the delays and the seeds are unchanged.

**Test.** With 5.5 s added before each poll, the former scenario failed 2 of 2 runs, and the new one passed 2 of 2.
