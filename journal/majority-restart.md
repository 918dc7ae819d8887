# Restart of a majority of the seeds

## Problem

After a power loss, one dead seed of three stopped the cluster until an operator used the override. The two others could not know
whether one of their disks was rolled back while the other lagged. Without a rollback, a majority always has every commit, so
all that is needed is a detector of rollbacks outside the seeds.

## Design

Before a write becomes visible, the witnesses log its position, or every member has it on disk. All visible effects already passed
through `TransactionWriter::confirm_writes`, so that is the only gate. `docs/internals/metadata.md` has the rules, and `position.pml` the model.

| Question | First idea | Why not | Chosen |
|---|---|---|---|
| What is a position? | Timeline, term and index | A transaction's reply has no index, and "a later term" does not prove that a log has an entry which was committed in a still later one | The transaction's random receipt. A log that has it has everything before it, in the same history |
| Where does a stopped seed find the list? | A file that each supervisor copies from etcd | It needs a protocol for "all seeds have the new file", and cannot change while a seed is dead | The record in the planner's own Raft log. A log that misses a change also misses the position that secured it |
| A coordinator pauses between commit and logging | The restart seals the witnesses | A restart that is then abandoned leaves a running quorum that can log nothing | A linearizable read of the receipt after the logging |
| Which members have a write? | Those that have applied it | etcd applies entries while it writes them, so a power loss takes them back | Two linearizable reads: the second is answered after that write |
| How many witnesses? | Half, as for completions | See below | A third for a write |

**The cost in availability.** With a seed down and too few witnesses, no write can be secured, and the coordinator's memory is ahead of
what is secured, so it can answer nothing. No design avoids that state: a write on two seeds and no witness is exactly the one that a restart cannot detect. With
a write quorum of half, a job that has lost a seed and most workers would be `unavailable` instead of `stalled`. A third makes that state rarer, and in exchange a restart tolerates
fewer absent witnesses: none of three, one of five, two of nine. When too few witnesses are up while all seeds run, the list is emptied, so only failures within
a few seconds of each other block. Serving the last secured state in that case would need a second copy of the coordinator's state, and is not built.

**Not covered**, because each takes two faults: a rolled-back seed together with a rolled-back witness, or together with a replaced seed's old machine that a stale
DNS record still names while no position was logged since.

The first model had four separate witnesses and four writes, and passed 44 million states without ending. With one register for each list it has 0.7 million, and
a unit test checks that the quorums intersect.
