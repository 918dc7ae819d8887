# Only eight nodes were compared, and a failover forgot a disagreement

**Found by** the model that tested [the previous fix](silence-counted-as-agreement.md). Both were reproduced with processes.

| How it showed | Cause | Fix | Test in `InputChecksTest` |
|---|---|---|---|
| One of twelve nodes had a further file, and the job completed without it | The nodes outside the sample were never asked | They report a digest of the paths, sizes and modification times. One node for each other digest then lists the input, and the earlier rules decide | `NodeOutsideTheSampleIsCompared`, `NodeThatStopsAfterItsDifferentDigestIsAwaited` |
| A stalled job read the outdated copy once the coordinator and the node with the current copy were killed | Only the coordinator's memory had the nodes that a round requires | The job's record has their addresses until the input is stored or the job ends | `NextCoordinatorRemembersADisagreement` |

**Design.** The digests are computed beside the sample's listings, in one pass instead of two, without hashes or row samples, and each is one short reply.
A node that is down or lacks the mount is skipped at once, and causes no further listing (`FailedNodeOutsideTheSampleCausesNoFurtherListing`).

**Rejected.**
- Whole listings on all nodes: twice the passes, and the coordinator would receive every list of synchronized copies.
- Digests after the sample's listings: on a growing directory they would differ more often, and the times would add up.
- A comparison beside ingest: a further file could then be a later one, which the job must ignore.

**Cost.** Each node opens each file of a shared input once more, so a file server gets about 400 opens for each file instead of 16 from 400 nodes.
That was not measured on such a server. S3 and node-local input are unaffected. A paused node or a hung mount outside the sample delays a job by 2 s, and
an outdated view on any node now stalls it. With 20,000 files and 96 nodes on one idle machine of 32 cores, a small job took 7.4 to 10.1 s instead of
2.8 to 3.8 s (fdd1f862 against 6afb335a, five alternating clusters with three jobs each). That is about 60 microseconds of CPU time for each file and node.

**A regression,** found by a model that tested the fix. One slow mount among twelve nodes delayed a job from 0.3 s to 31 s, and on a growing directory
the job had not started after 200 s. The digests are now awaited at most as long again as the listings took, plus 2 s
(`MuchSlowerNodeOutsideTheSampleIsSkipped`). The cost is that a current copy on a slower node goes unnoticed, as on a paused one.

**Format.** `JobRecord::required_listing_nodes` and `ListingDigest::attribute_hash` are optional, and earlier versions ignore them.
