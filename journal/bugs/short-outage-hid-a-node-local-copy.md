# A short outage hid the current node-local copy

**Found by** a model that tested [the wait for such a copy](outdated-node-local-copy.md). The model that fixed it found the second case by reading.
All cases need a node-local manifest without sizes.

| How it showed | Cause | Fix | Test in `NodeLocalManifestTest` |
|---|---|---|---|
| A node was down, returned while an entry was missing, and was killed much later. The job read the outdated copy at once | The node's failure time was cleared only in a round that satisfied the manifest and lacked some listing | Every round clears it if the node has a listing or changing files | `ListingWhileAnEntryIsMissingRestartsTheDeadTimeout` |
| A node returned in time, but during a long round that ended after the timeout. The job started without its listing (simulation only) | A round asks only the nodes that are up when it begins | A node that is up and was not asked causes another round | `NodeThatReturnsDuringALongRoundIsAskedAfterTheDeadTimeout` |
| A repeated `submit` exited with 0 while a node with a newer copy was down, or still received it | The comparison needed only the nodes that had held a file | It needs every node that is up, or down for less than `--dead-timeout` | `ResubmissionWithoutSizesAwaitsANodeThatHeldNoFile` |

**Rejected.**
- Awaiting every node that is up and was down at some time in the round. One that crashes in each listing would stall the job for good;
  `NodeThatCrashesInEachListingIsAwaitedUntilTheDeadTimeout` guards this.
- Letting a repeated `submit` skip a node whose listing fails. No state tells it how long that has lasted, and a node that has just been killed fails
  in the same way.

**Cost.** A repeated `submit` of such a job exits with 5 for `--dead-timeout` after any node has stopped, and again after a failover while that node
stays down. It also does so until a running node that cannot list its files is repaired, stopped or decommissioned. `wait` is unaffected.
While a running node cannot list, the job takes five rounds, and the healthy nodes hash their files in each.
