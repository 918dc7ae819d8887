# Timelines of the metadata

## Problem

Raft's terms and indexes identify an entry only within one history. Three things gave one etcd cluster ID two histories:

- Two restores with one cluster token, or a rollback of all seeds. A disk that returned to the abandoned history won the comparison
  if its term was higher, and was admitted as a lagging member if it was lower.
- A replaced seed that still ran. A comparison has no quorum that could remove its member ID, so the replacement took the same ID.
- A member that forgot a replacement. It voted for the removed process, which still counted it in the old membership.

## Design

**Every comparison forks a timeline**, as a recovery does in PostgreSQL. A fork has a random ID, its parent's ID, and the term and index
of the most advanced log. A member stores the last 64 forks in `data/timeline` before its etcd starts.

1. A log *is on* the last fork that it has passed. It belongs to a timeline if it is on that timeline's last fork, or on an earlier one
   and not past the next.
2. A comparison continues the timeline to which a majority of the logs belongs. If there is none, or two that contradict each other,
   it stops. An admission discards a log that does not belong to the quorum's timeline.
3. etcd's peer certificate names the last fork, and etcd requires that name at both ends of a connection. So no process from before a
   comparison exchanges a message with one from after it.
4. A timeline records the machine of each member at its last comparison. Another machine needs a new member ID to join it.
5. A member keeps its ID only if its own log has the quorum's membership. Otherwise a removed process might still count it.
6. A planner starts only if a majority of the other seeds reaches it under its name, so that a replaced machine and its successor do not
   both plan.

Rules 4 to 6 were not in the first plan, which was only rules 1 to 3:

| Without | Failure |
|---|---|
| 4 | The fenced etcd has no leader and stops. Its supervisor still owns the member ID, is admitted, and issues itself the new certificate |
| 5 | A replacement involves no comparison, so the old machine and a rolled-back seed are on the same timeline, and are a quorum of the old membership |
| 6 | With one stale DNS record, both machines see three stopped members and fork, each with another follower |

| Rejected | Reason |
|---|---|
| Counting the members that hold a fork's ID | Two of three start, one of them is rolled back, and the only log with the newest writes is a minority |
| Counting a fork that no log has passed | A crash just after the planner's write would make a longer log look abandoned |
| Forking at each replacement | etcd reads the required name only at its start, so every replacement would restart the quorum |
| The timeline as a key in etcd | It is needed while no etcd runs, and the database can be behind the log |
| Replacing the files by a rename | A seed could no longer restart on a full disk. Both files have a fixed size and are overwritten in place |

The restart of a majority, which rests on this fencing, has [its own entry](majority-restart.md).

The four tests of `test_replaced_seeds.py` fail on 7a19867, so the gap that had been found only by reading was real. Adding timelines to the
whole of `rejoin.pml` was not tried: it had 20 million states before. A second scenario with smaller bounds adds 4.7 million.

### One name, two machines

The test of rule 6 failed once in a full run: the old machine started. The likely cause is that its replacement was not listening yet, so the seed
with the new DNS record reached the old machine through a relay, and confirmed it. That alone is safe, but it showed that a confirmation
holds only for a moment. If the replacement then comes up before the other seed has seen the plan, a second plan can start a second quorum.
This was found by reading and by `split_name.pml`, and [later reproduced on processes](bugs/two-plans-under-one-name-had-no-process-test.md).

| Option | Outcome |
|---|---|
| Confirm over direct links only | A planner at one end of a cut link would never be confirmed, and a DNS record can change too |
| Follow only the planner that was confirmed last | Two seeds can confirm both machines in opposite orders |
| Bind a stop ID to the planner's machine | Another member can plan with the replacement as its follower |
| Bind a stop ID to every machine that it has reached, and plan only without a dispute | Chosen. While both machines run and the seeds disagree, the cluster waits, and names the address |

## Backup and restore

`cluster backup` streams the keys and values of one revision. `cluster restore` sends them to the elected seed, which replaces the keys and
then holds the same election as after the override. etcd's own snapshot was rejected: restoring it means writing bbolt pages and a
log on every stopped seed, and it ties the file to the seeds' addresses and to etcd's version.

The upload is stored in etcd and not on the elected seed's disk. Writing the keys needs an epoch in which no coordinator runs, and the next
election may go to another seed. With the upload in etcd, whichever seed wins finishes the restore, and there is no half-restored state to report.
