# After a failover, a suspended job kept the nodes' memory

**Found by** a model that checked recorded histories; see [the audit](../audit-0.2.md).

**Symptom.** The coordinator crashed after it had committed an urgent job, while another job was in ingest. The urgent job
then stalled in its SCC phase, and each attempt failed with `192937984 bytes of memory did not become free within 45 s`.
In the recorded run, an urgent `dfs` search stayed `running` and finished 30 ranges in three minutes, until the nodes restarted.

**Cause.** Nodes keep the chunks of a stored pipeline run, so that a new coordinator can adopt them. Only the suspension of a
running job discarded its run. The new coordinator started the urgent job at once, and so suspended nothing. Pipeline tasks
can spill those chunks, but the workers of the SCC phase and of the search cannot.

**Fix.** The start of a job discards the runs of all other jobs, and a recomputation that of the job which waits for it.

**Cost.** The other job repeats its phase, as after any suspension.

**Test.** `JobQueueTest.NodesReleaseTheRunOfAJobThatIsSuspendedDuringAFailover`. With real nodes and the crash point
`cluster.after_submit:2`, the urgent job had not ended after 120 s without the fix, and the whole script took 5 s with it.
The recomputation's case comes from reading, and has no test.
