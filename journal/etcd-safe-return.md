# Letting an etcd member return with an old or empty disk

## Problem

Raft's safety assumes that disks never go backward. With etcd 3.4.16, a rolled-back member and a lagging one elect a
leader and serve `progress=1` after `progress=2` was acknowledged. The test `BareEtcd` reproduces it.

## Options with a live quorum

| Option | Verdict |
|---|---|
| Remove the member, add it again, start it empty (etcd's documented procedure) | Rejected on paper; not built |
| Keep the membership; require a new term and a commit while the member is stopped | Chosen |

Remove-and-add passes through a membership of two. A power loss there, plus one wiped disk, leaves no quorum, and the
only way out is `--force-new-cluster`, which cuts the log at the *locally known* commit index and so can drop
acknowledged writes. The rule for a full outage would also have to reason about which membership each log has. And a
member that always starts empty copies the leader's database: undetected damage there would become a majority.

What remove-and-add really buys is that the leader forgets the member's acknowledgements, and that old votes die. A new
term buys both. One experiment settled the rest: an empty member started with `--initial-cluster-state existing` takes
its old ID from a single running peer, even one without a quorum. So the membership can stay fixed for ever, and the
override needs no `--force-new-cluster` either. The costs are one leadership transfer per return, and seed addresses
that cannot change.

## Options without a quorum

| Option | Verdict |
|---|---|
| Compare a majority of the logs | Loses the write: that majority may be the rolled-back and the lagging member (`BUG_COMPARE_A_MAJORITY`) |
| Compare all logs, then start all members | The two that are behind can elect each other before the best one is up (`BUG_START_ALL`) |
| Compare all, and start fewer than a quorum of members that are behind | Chosen |
| With five members, compare four | Keeps the writes, but the fifth may be a running candidate that holds a forgotten vote. No proof found, so all five are required |

etcd reports only its commit index, and only while it runs and votes. The supervisor therefore parses the write-ahead
log itself, which also verifies the checksums.

If a member may start on a permission that it obtained earlier, a delayed start can overlap a second
comparison. Withdrawing the stop ID before the last check closes that (`BUG_NO_WITHDRAWAL`). Spin finds no violation in
9.1 million states, and catches all five planted bugs.

## Damage in the database

A flipped bit in a value is served without any error (`NeverServesAndThenRepairsADatabaseWithAFlippedBit`). I expected
to use etcd's `HashKV`, but the 3.4 gateway has no path for it: `/v3/maintenance/hashkv` is not found, and `/hash`
returns the reply of `Hash`, which takes no revision. Checksums in the values would miss a damaged key. So reads need two agreeing
members, and each supervisor compares pages with the others.

## What failed in tests

- Two empty members that were admitted together hung for over 60 s, each before creating its log. Each opens its peer
  port first and then asks the other, which is not yet serving. Starts now time out, at a different time for each member.
- An empty member that started 30 ms after the planner exited, in one run because its connection was refused. The
  override had been deleted at the planner's start, so the cluster waited again. The override now lasts until a quorum exists, and
  the next member waits for the peer port.

24 random schedules of stops, starts, rollbacks and wipes under a continuous writer (212 admissions, 207 starts after a
comparison) lost no acknowledged write.

## Start-up time

Members that bootstrap together ask each other in the same way, so the plan starts them one after another, about 50 ms
apart. With a 500 ms election timeout, a new cluster commits after 0.32 to 0.63 s, and a restarted one after 0.32 to
0.74 s (7 runs each, load average 120 on 32 cores). The two changes were not measured separately.

## Members whose names do not resolve

etcd starts without a log only if every member's name resolves. Among five seeds, the supervisor of an empty member therefore also removes
a member that no seed reaches and whose name does not resolve, and that member later returns with a new ID. A comparison has no quorum that could
remove it, so there the supervisor writes a log without entries, on which etcd starts without lookups.

A plan is valid only for the stop IDs that it names, and only while its planner's etcd process runs, so no member starts under a plan that a
later comparison has replaced. etcd's output passes through memory, so that a full disk cannot hide the cause of an exit and make intact data look damaged.
