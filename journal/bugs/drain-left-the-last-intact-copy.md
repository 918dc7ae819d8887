# A drain could end with the last intact copy

**Found by** models that read the code, and one that tested storage under a high load.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With one bit flipped in the other copies of a worker's blobs, it exited 0.4 s after SIGTERM with the only intact ones, and `verify` failed | The drain trusted the inventories, as [decommissioning had](damaged-copy-counted-as-healthy.md) | `DrainTracker` has its own `CopyVerifier`. The same case takes 0.7 s, and leaves two intact copies | `DamagedCopyDrainTest`, `DrainTest.EachDrainVerifiesTheCopiesAgain` |
| A node exited while the other copies were in containers of one host, although a second host was up | The drain counted by `machine` | It takes the failure domains from `ReplicationPolicy` | `ContainerHostsTest.DrainWaitsForCopiesOnTwoHosts` |
| A drain that timed out had made second copies of some blobs, and none of others | Repair queued all blobs with fewer than two staying copies in the order of their IDs | Blobs without a staying copy go to the front, and stay there while their target is busy | `DrainTest.CopiesTheBlobsWithoutAStayingCopyFirst` |

Verification must not delay the copies that matter most. It therefore waits while a blob has no staying copy, and keeps an archived job in memory only once all audits have ended.
That is why it is not part of `Repairer`, whose pending work prolongs an audit.

**Cost.** Each SIGTERM reads twice the node's bytes from the other disks, also for a mere restart, so a node with many blobs uses its whole `--drain-timeout`. So does one whose blob has a hung copy elsewhere.
While 64 or more blobs without a staying copy wait for their targets, no blob gets its second copy.

**A regression,** found by a model that tested the fix. The policy offers a first copy only one or two targets, so the other nodes were idle, and drains took up to twice as long.
A first copy now takes any idle node (`DrainTest.FirstCopiesUseEveryNodeThatStays`). The three holders of one copyset drained, with delayed syncs, one to three runs each:

| Nodes and fsync | Before the order | With the order | With idle targets too |
|---|---|---|---|
| 9, 27 ms | 17 to 23 s | 22 s, or a timeout | 10 s |
| 15, 45 ms | 14 s | A timeout | 5.6 s |
| 9, 200 ms | 603 blobs lost | 580 lost | None lost |

Such blobs start on more sets of nodes than the copyset table has. While all targets are busy, each selection probes every node, which was not measured on 400 nodes.

**Left.** The order applies only among the jobs in memory: archived jobs are audited in batches. A new coordinator does not verify an archived job whose audit its predecessor has committed.
No test has more archived jobs than fit in memory, because that takes minutes. With 45 times the load cost per job, a simulated drain over ten such jobs left two intact copies of every blob.
