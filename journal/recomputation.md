# Recomputing destroyed blobs

## Problem

A commit has two copies, and the third is added only while no job runs. If both were destroyed, the job stalled for ever
and named two nodes that were up. Shards, component tables and pieces all follow from the input files, so waiting was
needless. The hard part is a search that has committed tasks: those name ranks, so new pieces must have the same ranks.

## What can be repeated

| Blob | Same result in a second run? |
|---|---|
| Shards | The same accounts and edges per shard, given the shard count. Accounts without an out-edge are numbered in order of arrival, so the bytes differ, and new shards need new component IDs |
| A shard of the component table | The same rows. Members of a larger component keep their order, so page cursors stay valid |
| Pieces | The same bytes, given the shard count and the piece count: every ranked account has an out-edge |
| Segments | No. Where an attempt splits its task depends on timing, and P2 forbids altering a segment. Its whole range is: see [lost-results.md](lost-results.md) |

## Options

| Option | Verdict |
|---|---|
| Set the job back to the earlier phase | Rejected on paper. The phase would go backward (P3), lookups would be refused as too early (P5), and the status would need a second, shown phase |
| Commit each repeated phase beside the original | Rejected on paper. It survives a failover, but needs a second checkpoint in the record, the manifest and the collector, and an undo if a disk returns |
| Keep the repeated phases in the coordinator's memory, and swap the blobs in one commit | Chosen. A failover repeats them, and giving up is just dropping the step |

When recomputing fails, for example because the input has been moved, the job could fail or stall. Failing would end a
search that needs none of the lost blobs, if only the table is gone. So the job returns to its normal step, and tries
again once that stalls.

"Destroyed" could simply mean "unreachable for long". That is safe for P1, but a paused rack would then cost three
phases, and P4 promises a stall. It means that every known holder has reported the copy gone or is decommissioned. A new
coordinator does not know where repair has put copies, so it also waits for every node to have reported once.

## What failed

- I first compared the `BlobRef` checksums of old and new pieces. The simulation passed, and every real run reported a
  changed input: that checksum is seeded with the blob's ID. Pieces now record a checksum of their content alone.
- I first meant to end a recomputation at its first stall. One full disk is such a stall, and its exclusion would have
  expired before each retry. A stall must now last 30 s.
- Repair gave every former holder one try, in case it had a partly intact file, and each failed try blocks a target for
  3 s. A wiped node has no file, so only nodes that report a dropped copy of the job now count.
- 2,000 simulated schedules mixed destroyed blobs with the other faults, and 9 stalled. The simulated node could restore a
  piece from memory only if it served one partition; with that corrected, all pass. The stall was real for another
  cause, though: a node that has the piece in memory but a full disk counted as a source for ever. It no longer does.

## Measured

In `corrupt_checkpoints`, on a loaded machine, a recomputation began 2.4 and 3.4 s after the last copy was found corrupt.
It takes as long as the phases that it repeats.

On a graph of 30 million edges and 8 local nodes of 256 MiB, both holders of a partition were wiped after 3 of 128 ranges.
The three phases ran again from 2.3 to 4.9 s after the nodes' restart began, and the job completed with the digest of an
undisturbed run (one run, at a load average over 100).

## The ranks of version 0.1.0

Deleting both copies of a piece of a real 0.1.0 job left it stalled: the recomputed pieces differed. Ranks broke ties by local index, and the
rewritten ingest numbers a shard's accounts in another order. The unit test had pinned only the partition phase, on shards of its own. For such
a job, ties now follow the account's hash, as that version's numbering did. A job of 60M transfers from each of c945caa and a57970d, cancelled
in the search and resumed without a piece, then ended with the same ranks and the expected digest.
