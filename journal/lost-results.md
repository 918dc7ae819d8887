# Destroyed segments, leaving nodes and blocked jobs

## Problem

Four scripts with ten or six local nodes showed four ways to lose a night on 7a19867:

- Two workers that shared a segment were destroyed in the search. The job stalled for ever and blocked the queue.
- Three holders of a complete job's segment got SIGTERM and exited at once. A repeated `submit` still confirmed the job.
- Three nodes were destroyed after ingest. The job waited for an operator, although the input was intact.
- With one node down, a job that could never fit stalled instead of failing, and no later job ran.

## Replacing a segment

A task's segment cannot be reproduced, because the point at which an attempt stops and returns children depends on timing.
The smallest unit with a defined content is the range, and its totals are already committed.

| Option | Verdict |
|---|---|
| Reopen the range in the ledger, with `restarts_range` | Rejected on paper. The range would be unfinished for a while (P3), and the new tasks would count before their totals can be compared |
| A new kind of task commit that replaces a finished range | Rejected on paper. It changes the commit count and the totals checksum, which identify a run in manifests, archives and snapshots |
| Search in a copy of the job, and append the result to the checkpoint | Chosen. The ledger never changes, and the checkpoint already has checksums, chunks of any size and a place in the manifest |

The cost is that a failover discards the unfinished part of a repeated range. The scheduler needed only a callback for its commits.

A running job recomputes its ranges after its search, not at the loss. An unfinished range has no totals to compare with, and the
partitions are still in memory then. Partial reads of that range fail until that point.

Three things had to change around the commit:

- The manifest's name had only the commit count and the state sequence, so a replacement gave no new manifest. Raising the state sequence
  would have made the job look like a later run. The name has a suffix instead.
- An archived job's record names its manifest. After a restore that manifest may have been collected, so the loader accepts any suffix.
- The list of a range's segments comes in pages by index, which could join two versions. My first idea for the revision was the number of
  replacements, but that recurs after a restore; the model has that as a planted bug. The revision is a digest of the blob IDs.

For an archived job I considered writing only a new manifest and pointing the record to it. That is a second commit path with its own
failure cases. Writing the job's keys back first reuses the normal path, and the archiver undoes it later.

## Who goes first

Recovery and jobs cannot share the nodes' memory. If jobs always went first, a steady stream of them would starve recovery. If recovery
always did, a lost rack with a year of archived jobs would delay the night by hours. A waiting job therefore lets one first attempt pass, and no retry.

A blocked job could fail instead of stepping aside. But its cause often ends by itself, when a node or a mount returns, and a failed job needs
an operator. It stays `stalled`, and later jobs pass. A partition outage still blocks the queue, because a replica in memory may be the last copy.

## Draining

The decommissioning code waits for every attempt that was open at its start. A run of ingest can take a minute, longer than the notice,
so a drain does not wait for attempts. The coordinator marks the node down when it releases it, and uncommitted work is repeated as after a crash.

Signals reach a group of machines at slightly different times. Counting any holder that is not known to drain would release the first
node on the strength of the second. A holder therefore counts only if it has sent a heartbeat since the drain began.

`cluster stop` sends SIGINT first, which skips the drain. SIGTERM to every node also ends quickly, but takes a few heartbeats.

## Measured

Each script ran once on a loaded machine, with two copies at a commit.

| Script | Result |
|---|---|
| Two holders of 23 segments destroyed and decommissioned in the search | Complete and verified 2 s after the loss |
| SIGTERM to three holders of 12 segments | They exited after 0.5 s, and the job verified |
| A job that cannot fit, with a node down | The next job was complete 13.5 s after the cluster's start |

## What failed

- I expected a renamed input file to be usable for recomputation. A rename changes the change time, and the fallback compared the shards'
  checksums, which differ between any two runs. The recovery then failed for good with "the input has changed". After the partition phase the
  contents of the pieces and the table are compared anyway, so that check is now skipped there.
- An archived job leaves memory after a minute, and its blobs then leave the list of lost ones. I first took that for a recovery, which
  forgot a failure. Only a known copy of every blob now clears a loss.
