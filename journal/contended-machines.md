# Keeping contended machines out of the stages

## The problem

On 131 virtual machines of 2 cores, `regional-4b` took 27 to 35 s before the search, with the cores 40 to 70% idle (`stages-without-waits.md`). The samples of
`/proc/stat` showed the same five to ten machines at the end of nearly every stage. Their hypervisors gave 40 to 65% of their busy time to other guests, against 2 to 8% on
the median machine. They lost as much while they had almost no work, so the cause is not their own traffic, and fewer tasks cannot help: every message to them is late.
The speed table measures held compute slots, and saw only part of it.

## Choosing the rule

Each heartbeat now has the machine's busy and stolen time. The recorded samples of three jobs were replayed with several rules, deciding at the five points where
shards may move. The table has the mean number of avoided machines, and the stolen seconds of the worst remaining machine, summed over the five intervals of a job.

| Share above the median | Decay 1.5 s | 3 s | 6 s |
|---|---|---|---|
| No avoidance | 0; 12.1 | | |
| 0.30 | 3.3; 8.2 | 3.8; 7.6 | 3.5; 7.7 |
| 0.22 | 5.2; 7.0 | 5.4; 6.8 | 5.5; 7.1 |
| 0.16 | 7.0; 5.9 | 7.5; 6.1 | 7.6; 6.1 |
| 0.12 (chosen, with 3 s) | 9.1; 5.6 | 9.5; 5.4 | 9.6; 5.8 |
| 0.08 | 10.7; 5.3 | 11.1; 5.2 | 11.5; 5.7 |

The set changes only at the stages that are balanced anyway, because the other stages would have to move a shard's state. It is not an exclusion: the machines
still search, since contention comes and goes within a minute. An exclusion for the whole job was prepared as a variant, but never run.

## On 131 machines

Alternating jobs at k = 2 on one set of machines, in seconds:

| Variant | Ingest | SCC | `partition.build` | Before the search |
|---|--:|--:|--:|--:|
| No avoidance | 10.3; 8.7 | 5.1; 5.0 | 5.1; 6.5 | 29.0; 28.7 |
| Avoidance | 8.2 | 3.4 | 5.6 | 25.2 |
| Avoidance, and one SCC worker per node | 7.6 | 3.9 | 7.7 | 27.7 |

Five more jobs with avoidance took 26.1 to 31.6 s, with 6.5 to 9.3 s in `partition.build`. Two later ones, took about 35 and 38 s.

**The first version made `partition.build` slower.** With three hosts per partition, all copies of a contended host went to the next node in the order, which then received
twice its share. Every task that wrote to it waited, and the bottleneck detector cancelled the tasks of those healthy writers. The copies are now divided by speed among
the first twelve candidates, hosts first, and that detector is off in this stage.

One SCC worker per node sent 10.9 GB instead of 16.6, and took as long.

## What else the logs showed

| Finding | Change |
|---|---|
| The median SCC worker loaded its shards in 0.1 s, and then waited 0.4 to 1.7 s for the few that fetched one | A shard leaves its holders only if that pays at 2.5 times its work |
| The first SCC checkpoint fell due just before the last steps | None is written if the residual edges are gathered |
| A graph of payments left 690,000 residual edges, just above the limit for gathering, and order refinement took 4.1 s on 232 workers | The limit is 16,384 edges per worker, if that is more |
| `read` kept the cores 70% busy, because each slot waited for the coordinator's next command | A node gets the tasks for its own files at once. Its median machine then finished after 0.7 to 1.3 s; the stage had taken 1.7 to 2.2 s, and the seeds still need that long |
| The two hops took the seven stages on the sample from 1.4 and 1.9 s to between 0.9 and 1.3 s, on other machines | None |
| One exclusion shifted the default homes of all tasks, and wasted the prefetched chunks | A node that leaves keeps its position |

**Wrong guess:** that the SCC phase of `regional-4b` is bound by many small rounds. Its traversal has about ten, and leaves 900 edges. Four dense rounds take most of its 1.7 s.

## Considered, and not built

| Idea | Why not |
|---|---|
| Running the SCC phase beside `request` to `extend` | An estimated 2 s. It needs two phases at once in the job's record, another stage to drop the edges afterwards, and the old order of the links for recomputations |
| Writing a shard's second copy during the SCC phase | An estimated 0.5 s. Until then the loss of any node would cost all of ingest |
| Loading each partition as soon as its own pieces exist | The search still waits for the last partition, which gains nothing |
| A variable-length code for the rows of pieces | By calculation 21 instead of 27 bits an edge, and 0.5 s on these machines after the slower decoding. One host would lose |
