# Witnesses

`docs/internals/witnesses.md` states the rule. This entry has the reasons.

## The problem

After all seeds have restarted, their metadata may be older than what clients were told. The release 7a19867 tried to
tell a restore from a power loss: by the creation time of a stamp file, by modification times, by waits of 5 s and 30 s,
and by inferring that a run was destroyed. A restored disk snapshot has the same bytes as a power loss, so each guess had
a case in which a complete job ran again, its name answered with another result, or a deleted job returned. Tests and
models showed four such cases, and each earlier fix had added a mechanism.

The replacement does not ask whether a restore has happened. It asks nodes that a restore does not touch.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How many witnesses | Nine | Seven: four consecutive workers out of nine can all be among them, and then block the cluster |
| Write quorum for an even count | Half. etcd orders the writes, so write quorums need not intersect | A strict majority: two destroyed workers out of four would need an operator. The price is that a restart needs one report more |
| Three workers | Two for a write and two for a restart | One and three would survive two destroyed workers, but not a power loss with one dead worker. No rule gives both |
| Who keeps the log | Every node; only witnesses count | Only the witnesses: lost metadata names none, and any node must be able to tell the list |
| What a node reports | A digest. An unknown one is read once, in pages | The whole log: 10,000 jobs on 1,000 nodes would be about 600 MB per failover, by calculation |
| When reports are needed | Unless a seed's process has run since a coordinator was current | At every election: with two workers, one dead worker and a failover would stop the cluster. An external etcd does need them at every election |
| Order of a completion | etcd, witnesses, manifest, `complete` | Witnesses beside the manifest's write saves one round. But the manifest of an unconfirmed run could then appear after a restore, and replace a confirmed second run as the earlier one |
| A wiped witness | It is no evidence, but is not awaited either | Awaiting it: with two workers, one wiped disk and a restart would need an operator, although nothing more can be learned |
| Reads during the wait | Refused for ended jobs | Serving them shows a deleted job under a reused name. They were first served if only one witness was missing, so that one machine would fail no lookup; a test then read a deleted job's cycles, unflagged, from a cluster with one worker |
| Deletions of unknown jobs | Pages of 2,048 IDs under one key each | One record each, as before: 4,200 of them made a `submit` time out |
| Replacing witnesses | Keep the healthy ones until the cluster has grown by a tenth | Selecting afresh: every failure of any node moved the list, at two writes on every node |

## What the design got wrong at first

- **A recovering coordinator must keep every merged list.** A joint configuration may have become final on a node that has not
  reported. If the next change omitted its list, a later restart could take that final configuration as the latest, and miss
  newer writes. This is `BUG_MERGED_LIST_DROPPED` in the model, and the reason why `previous_lists` is repeated.
- **Versions of two clusters are not comparable.** Reinstalled nodes form a new cluster before a backup is restored, and its list
  is later by the clock. It would have superseded the backup's list. Configurations now carry the cluster ID.
- **Wiped seeds know no node.** Without the 5 s wait, a `submit` directly after the override could precede the first worker's
  heartbeat. The node whose term proved the loss is now stored as a member, so the default list waits for it.
- **A late report of an abandoned list stopped a running cluster.** With three or more witnesses the coordinator has proved that
  such a list confirmed nothing, so it now only raises its own version.
- **The scenario `fail_disks_in_turn` stalled.** It kills the next worker's disk as soon as no blob is under-replicated, which was
  sooner than the list changed. A failed witness now counts as a shortage, and one with a disk fault is replaced at once.
- **A restored decommissioning gave up a later witness.** A replacement with the same address was the only witness of a completion,
  and the old record ended the wait for it, so the name was reused. Such a record now counts only if no later list has the address.
- **An unfinished job hid a logged completion of its name.** After a restore of an older and then a newer backup, a queued job ran
  while the manifest was unreachable, and kept the name for good, as the earlier submission. Only a complete job now owns a name.
- **A new cluster kept its default list.** That list has the workers that joined first, in whatever zones, and the loss of one zone in the first
  seconds left it without a write quorum. Nothing was confirmed before epoch 1, so that coordinator now starts from an empty list.

## The model

`witnesses.pml` began with five nodes, and Spin had not finished it after 160 s. Four nodes still expose all ten planted bugs.
Deriving the acknowledgements from the disks and collecting the reports in one step
took it from 35 to 12 million states; raising the version past an abandoned list brought it to 16 million.

## What it costs

A completion has one more round. With a one-edge graph on eight local nodes, the time from the start of the search to `complete` had a
median of 71 ms on 7a19867 and 99 ms with witnesses, and a maximum of 168 ms on both. These are 20 alternating jobs each, at a load
average of 107 and with the new program built at `-O1`, so they show only the order of magnitude.

An upgrade, or a restart of all seeds, with one of only two workers down now waits for an operator; before, it waited 30 s or not at
all. A job that ran twice beyond the stated limits, and whose first run is destroyed, keeps nodes `decommissioning` until it is deleted,
because nothing can prove that a blob is not on an unlisted node.

## The metadata's position

The [restart of a majority](majority-restart.md) also uses the witnesses. `job-log` is rewritten for each change, which suits one write per
job, so the position has a small file of its own.
