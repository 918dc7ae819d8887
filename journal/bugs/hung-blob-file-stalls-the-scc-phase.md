# One hung blob file stalls the SCC phase

**Found by** a model that tested the core. It replaced one node's copy of a shard by a FIFO, and the job stayed `stalled` although another node had the shard (F2, F7).

**Cause.** An attempt read the node's own copy on the worker's thread, without a timeout. That relied on the disk probe to take the node down,
but the probe uses its own file. The other phases repeat a slow task elsewhere; the SCC phase needs every worker.

**Fix.** An attempt reads as lookups do: the local copy is the first replica, on another thread, and the next is asked after 0.1 s. It costs one more copy of the bytes.

**Tests.** `BlobStoreTest.ReadOfAnAttemptIsHedgedPastTheNodesOwnHungDisk` and `test_job_completes_although_one_copy_of_a_shard_hangs`.
