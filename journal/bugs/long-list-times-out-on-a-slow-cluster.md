# A long list timed out on a slow cluster

**Found by** CI, in `test_jobs_with_long_input_lists_are_listed_and_have_metrics` on a loaded machine.

**How it showed.** With 19 jobs of 3.7 MB of input paths each, `jobs` exited with 5, "the cluster does not answer", on a healthy cluster. With three nodes on one core, the command
took 17.6 s. Under more load a page of the list, or a submission, failed too.

| Cause | Fix | Test |
|---|---|---|
| The command waited 20 s for the whole list, and then started it again on the next node, beside the abandoned request. The list of segments had a limit of 60 s | Both wait while the node answers probes of `/health`, as streams do. So does the list that `run` reads | `test_slow_lists.py` |
| A node waited 10 s for a reply that follows megabytes of metadata reads or writes, also those of other requests | Heartbeat replies count the coordinator's large transfers. If that count has changed, a call that timed out is repeated with 20 s, then 40 s | `ClusterClient.RepeatsACallThatTimedOutDuringLargeTransfers` |
| A metadata read began with 32 entries. With values of 512 KiB the page exceeded 3 MiB, and was discarded twice | It begins with 2 | `FencedStoreTest.RequestsNoPageThatLongValuesWouldOverflow` |

**Rejected.** Longer fixed timeouts, which would delay the failover from a paused or cut-off node.

**Cost**, from the code. One more field in the heartbeat reply, and up to two more requests per member for a read of many small entries. `jobs` leaves a node that pauses during the request after 21 s instead of 20.
A node that is cut off during a large transfer may fail its pending calls up to 40 s later.

**Measured** with the test and its cluster confined to two cores beside busy loops, on 32 cores at a load average of 90 to 680 from other work.

| Test of `test_long_lists.py` | Busy loops | 92eebc5 | After |
|---|---|---|---|
| The list of jobs and the metrics | 3 | 3 of 3 runs failed, at the node's 10 s | 9 of 9 passed |
| The same | 8 | Not run | 1 of 1 passed |
| The long file list | 3 | Not run | 2 of 2 passed |
