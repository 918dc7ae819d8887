# The search for time-ordered cycles

**Problem.** List each cycle of accounts on which some choice of transfers meets the rule, once, with the choice whose last
transfer is latest. The graph is partitioned, a worker has as little as 16 MiB, and three shapes must neither exceed that nor leave
nodes idle: a merchant with ten million transfers, a pair with a million, and a start vertex with a third of all work.
The shared-memory reference (`bench/suite/time_ordered_reference.cc`) stores all half paths of one side of a start vertex, and reads
whole pairs by pointer. Neither is possible here.

## Options

Only the last option of each question was built. The others were rejected by the reasoning given, not by measurement.

**What travels.**

- *Half paths, as in the reference.* Its probe filter discards a hub's transfers in 2 ns each, for every path that reaches the hub. Over a
  network each would be answered once per path: a firm's purchases of one day for every employee who bought from the start vertex.
- *Depth-first search from each earliest transfer*, as in 2SCENT. It needs no join, but every search walks through the hubs.
- **Layers of transfers.** A transfer enters a layer once per start vertex, with the latest origin of any chain. Messages are then polynomial
  in the graph, and paths exist only inside the worker. It is also the shape of the plain kernel.

**How a cycle is written once.**

- *Slices by vertex classes, as in the plain search.* They divide the cycles of accounts, so the layers would hold every transfer of a cycle and the
  witness would be local. But they cannot divide one pair with a million transfers. And a slice of one side repeats the whole other side.
- **Slices by the witness.** A slice bounds times, neighbors or amounts of the witness's hops. Dividing the time of the first forward hop confines
  both sides, so a merchant under a gap or a span costs linear work. The price is that a candidate must read its pairs to learn the witness:
  two more rounds per 100,000 hops, and a cycle with repeated transfers is a candidate in several slices. With the cycles that have several feasible first hops,
  the candidates exceed the cycles by 5% under one day and by 16% under a gap.

**Finding the witness in bounded memory.** A dynamic program over whole pairs reads a million transfers for each cycle through a busy pair. The
conditions on times are difference constraints, so the latest chain is a fixed point of binary searches; 2,000 cycles through a pair of 200,000
transfers get under 40 bytes of answers per transfer in all. Only if that chain breaks a ratio does a chunked search run.

**Where the details live.** The first plan was a reference into the shards' blobs. Each would have verified a 64 KiB chunk, and the search would have depended
on the shards' holders. The details of the transfers that survive pruning are in the piece instead, and source, target, time and amount identify them.

## Measured

One AMD EPYC machine of 32 cores at a load of 80 to 180, single runs, so only counts and rough CPU times mean anything. 10 million payments
on 8 nodes and 8 partitions; every digest equals the reference's. "Search CPU" is that of the workers, with their local answers but without those to peers.
It includes the witnesses and their blocks, which the reference does not make. The reference searches all transfers, and this search only those that survive pruning.

| Rule | Cycles | Requests | Hops answered | Kept | Candidates | Search CPU | Reference: extensions | Candidates | CPU |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Rings | 23 | 0.51M | 999 | 843 | 25 | 0.3 s | 1.55M | 93 | 0.6 s |
| One day | 79,355 | 1.34M | 1.60M | 1.30M | 83,303 | 2.1 s | 5.39M | 174,248 | 3.0 s |
| Gap of 48 hours | 13,890,265 | 72M | 437M | 114M | 16.1M | 117 s | 86M | 28.9M | 73 s |

| Other inputs | Result |
|---|---|
| 100 million payments, 12 partitions | Both answers are exact. The search phase sends 38 MB and 470 MB, and is 6% and 22% of the job's time |
| Gap of 48 hours on 32 nodes | 546 tasks; the busiest node has 1.20 times the mean CPU time |
| 10 million payments and a merchant with 10 million more, one day, 8 nodes of 512 MiB | 5,782,710 cycles, exact, in 398 tasks. Peak 324 MiB. The whole job takes 63 CPU seconds; the reference's search alone takes 166 |
| 10 million payments and a pair with a million, one day | Exact; 3.1 s of search CPU |
| That pair alone, with no gap or span, nodes of 256 MiB | 779 tasks and 14 s of search CPU for one cycle: the slices of the two sides multiply |

On the idle machine, with 32 nodes of 1 thread and 2 GiB at commit 0d134ac, 300 million payments are exact under both rules. In three runs each, the search
takes 1.4 to 1.9 s of 21.4 to 24.3 s under the rule for rings, with one partition, and 2.6 to 2.8 s of 16.8 to 22.5 s under one day, with five.

**Too little memory.** When both sides of one instant's transfers exceed the limit, the slices form a grid, so their number grows at least with the inverse square of the memory.

| Input | Memory and tasks |
|---|---|
| 10 million payments, gap of 48 hours, 8 nodes | 2 GiB: 535 tasks, 117 s of search CPU. 192 MiB: 7,862 tasks, 247 s, peak 152 MiB |
| The fault tests' 60,000 transfers with 12 distinct times, k = 8 | A worker's 4 MiB: 76 tasks. 1.5 MiB: 299. 384 KiB: 7,284. 96 KiB: no end within 60 s |

**Roofline.** Under one day, the search answers 0.16 hops and makes 0.13 requests per payment. At about 100 ns each for a few cache misses and a sort,
300 million payments would need 9 CPU seconds, plus about 1 us for each of 5 million witness hops. It takes 18.5 for 100 million, so about 55 for 300 million, or 2 s on 32 cores.
Ingest and pruning take about five times as much, so they come first. On many machines the rounds dominate: a batch has about 12 (1,343 for 112 batches), each with a packet
to and from every partition. At 131 partitions and 130 us a packet, that is 0.4 s per batch, or 3 s of 262 cores for 2,000 ranges.

## What failed

- **Walks into and back out of a hub.** The first version excluded only the immediate predecessor. With two banks that share 50 customers, where one has
  1,000 customers of its own, both sides reach those through that bank, and every pair of halves repeats it: 81 slices and 1.0 s for no cycle.
  Each group now records up to two vertices that all its paths pass. The same graph takes no slice and 0.02 s.
- **Wrong guess:** that the search would be the main cost. Pruning leaves so little under a strict rule that nearly all requests are the start vertices' own empty rows.

## A few accounts with very many transfers

An independent test ran busy pairs without a gap or a span, on two nodes of one thread and 256 MiB. The slices multiplied, for one cycle. The figures are seconds of
the search phase, from single runs at a load of 100 to 250.

| Input, with random times and amounts | Slices only | With both changes |
|---|--:|--:|
| A pair with a million transfers | 11, in 1,060 tasks | 0.2 |
| The same, ratios 0.9 to 1 | cancelled after 44 | 0.2 |
| The same, ratios 1 to 1 | cancelled after 44 | 1.4 |
| A triangle with 1.5 million, ratios 0.9 to 1 | cancelled after 44 | 0.3 |

- **Cycles of accounts as candidates.** Step 3 decides by itself whether a candidate has a witness, so any superset of the candidates is correct. A start vertex that overflows
  the layers and reaches few edges now lists its plain cycles. The owners answer whole rows, which needs no new query and costs one pass.
- **States by amount.** The summaries of a `StateSet` are by time, so they skip nothing if scattered amounts rarely meet the ratios, and one query scanned every state for every
  transfer. A set that has been slow now sorts its states by amount. Its gain was not measured alone.
- **Wrong guess:** that the listing could have a share of the memory of its own. The 4% that it took from the layers divided a search that had just fitted. It now borrows the join's.

## Many cycles through a busy pair

That left narrow ratios slow. The input has a million transfers from one account to another, and 5,000 paths of two hops back, with 20,000 distinct amounts.
It ran on four nodes of one thread and 256 MiB, at a load of 70 to 140, so the figures are the job's CPU seconds in single runs.

| Change | Ratios 1 to 1 | Ratios 0.9 to 1 |
|---|--:|--:|
| Before | over 73, cancelled with no range finished | over 56, likewise |
| Slices by amount; cycles of accounts without a limit under a ratio, divided by hash; a test of adjacent short hops | over 34, cancelled | 32 |
| The owner selects a long pair's transfers by amount, in place of that test | 17 | 11 |

- **Slices by amount.** Under both ratios, the amount of the first forward hop confines both sides, as its time does under a gap. The slices then add up instead of multiplying.
- **Slices by hash.** The limit of 1,024 hops on the cycles of accounts existed because a slice ignored the quantum. A slice can now admit an interval of a hash of the cycle. That is valid
  whichever way a child lists its candidates, whereas positions in a list would depend on the child's memory.
- **Wrong guess:** that 0.9 to 1 is a wide ratio, for which a chain is found at once. A busy hop between two hops of one amount must have that amount too, so each witness read some
  100,000 transfers in pages. The rows were already in buckets by amount, so no new index was needed: the short hops give an interval, and the owner scans its buckets.

Two cases remain slow. A busy pair that reaches a large part of the graph multiplies its slices if the rule has neither a gap, a span nor narrow ratios. And the interval is that of all
of a short hop's amounts, so a cycle whose other hops have very different amounts, or over 16 transfers each, still reads the pair. Its start vertex is then divided among the workers.

## The planner's estimate

The planner priced this search as a plain one, whose cost grows fourfold with each hop. At k = 10 that is 200 us per edge, where the search takes a few microseconds per surviving transfer; at
k = 3 it gave a million transfers one range. The runs above took about 2 us per survivor under one day, some 14 under a gap alone, and 0.5 us per start vertex under the rule for rings. The planner now converts 3 us per survivor and 0.5 us per
start into the edge count of equal cost, so that one model still serves the partition count, the ranges and the first forecast. The estimate ignores the rule, and measured ranges soon replace it.

## Not tried

- Under a gap alone, 74% of the answered hops are dropped on arrival, because the other side does not reach their neighbor. A Bloom filter of that side in the query would
  keep them at the owner. It pays only if it is smaller than those hops, at one copy per partition.
- Both sides advance in separate rounds, so that the smaller can filter the larger. Light batches could share rounds and halve their packets.
- Without a gap and a ratio, only the earliest transfer of a pair after each state matters. Dropping the others is safe, because a slice needs some chain of
  the cycle and not the witness itself.
- A slice repeats the side that it does not divide. Neighboring slices could share a task and keep that side.
- Each side goes to depth k - 1. Under loose rules and a large k, letting the backward side wrap around in time would halve the depth.

## What the slices divide

| Case | The slices divide |
|---|---|
| The transfers out of the start vertex cover more than the rule's gap | Their times |
| Their amounts differ far more than both ratios allow in one cycle | Their amounts |
| A layer is too large | Its accounts, times, neighbors or amounts |
| There are too many paths | The neighbors nearest to the start vertex |
| Selecting the witnesses takes too long | The cycles, by hash |

The third and fourth kinds repeat the side that they do not divide. A start vertex whose transfers cover fewer than 16 gaps therefore first tries to list
its cycles without regard to times, which settles a busy pair of accounts in one pass.
