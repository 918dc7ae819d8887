# A search that travels

## Problem

Version 0.1.0's `dfs` had one worker fetch and prune the answer, and then sent paths round it: the bytes of `join` plus
those of the paths (`dfs-traffic.md`). A prototype that gathered nothing sent 15.9 GB instead of 58 GB on `regional-330m`,
but ran all machines in lockstep, took 9 GB for one heavy start, and could not commit.

## The first design

The alternatives in this table were rejected by calculation or by the prototype's figures, and not built here.

| Question | Chosen | Rejected |
|---|---|---|
| Key | A bare vertex. Light starts share their layers, as in the kernel, and are separated at the join. Remote keys are sorted and sent as differences | (start, vertex) pairs: 22.8 bits a key and 64-bit sorts in the prototype |
| Rounds | Every superstep starts batches and advances all others | One batch at a time: 12 rounds of 130 messages at 0.5 ms are 0.8 s, against 0.6 s of work in a batch of 300 MB |
| Paths | Merged: the edges of a set of paths, by depth | Whole half paths: reciprocal hubs square them, and overflowed the prototype |
| Writer | The meeting vertex's owner; G segments commit in one record | One writer per task keeps single commits, but gathers a heavy start, most of whose edges survive |
| Overflow | Discard and divide before anything is written; only the inbox spills | Spilling layers needs external sorts and intersections |
| A slow join | The owner defers a slice with its residue, which a whole cell then shares | Predicting the work from walk counts, which reciprocal hubs inflate without bound |
| Tasks | Ranges are merged G to one. A cell takes one slice per owner of a start | Several ranges per attempt: a segment belongs to one range, so G segments each |

## Measurements of the first design

Single runs on a 32-core machine with a load average of 80 to 300, so wall times say nothing and CPU times are
inflated. Every answer was exact. Nodes have 1 thread and 512 MiB.

| Graph, G, nodes | Build | Search CPU, s | Search wire, GB | Peak RSS, MiB |
|---|---|--:|--:|--:|
| `powerlaw-30m`, 8, 32 | `join` | 56 | 4.85 | 285 |
| | First version | 178 | 4.90 | 192 |
| | Memory counted incrementally, three forward depths instead of five, groups 3.3 times as large | 125 | 5.18 | 206 |
| `powerlaw-300m`, 8, 32 | The same with the first group size | 862 | 47.6 | 429 |
| `regional-330m`, 11, 33, count only | Placed by hash | 638 | 46.9 | 417 |
| | Placed by community | 589 | 16.2 | 381 |
| `explosive-300m`, 8, 32 | | 923 | 65.1 | 444 |
| `hub-50m`, 8, 32 | | 159 | 8.0 | 279 |
| `bank_hubs 50000`, 8, 32 | | 2.9 | 0.07 | 82 |

- **Fixed costs per search** dominate small graphs. In the first version, `malloc` and summing a search's memory after
  each record took about a fifth of the CPU time. Larger groups cut that, but their sides meet by chance, which costs
  bytes and the separation of starts. The three changes were not measured separately.
- **Attempts were mostly filling and draining:** 12 to 25 supersteps each, where a batch needs 12. A cell now gets
  three quanta, and its flags travel with the round's last packets instead of in a reduction of their own.
- **Wrong guess:** 5 ns a key. The profile is flat: rows, filters and sorts each take about a tenth. A layer waits
  several supersteps between its passes, so unlike in the kernel it has probably left the cache each time.
- **Failed test design.** A graph whose start reached one block of 3M edges at 14 depths (k = 16, 16 MiB a worker) did not
  finish in five minutes. Dividing one position shrinks only one of those layers, so slices multiply.

## The second design

The first could not reach G = 131. A search had to stay below a thirtieth of a partition, or its sides met by chance; on
`regional-4b` that leaves about 18 keys per record (calculated). Batches under 96 KiB were relayed, which doubles their bytes.

| Question | Chosen | Rejected, by calculation |
|---|---|---|
| Key | A vertex in one of several copies of the graph, 32 bits, owner first. One sort groups, deduplicates and prepares the code | Fingerprints for the last level only: the same bits, and 64-bit keys inside |
| Code | Elias-Fano, with vector loops | Differences in blocks of one width: 1.3 more bits a key |
| Inner layers | Not stored. Their arrivals stay encoded and spill; the rows are read again, 10% more rows | Spilling the layers: ten times the bytes |
| Meeting and inner edges | One kind in flight; the owner tells them apart at the end | Two filters per layer |
| Independent batches | No: every step needs all G senders anyway. Other cells on the same nodes fill the waits | A protocol without rounds |
| Blocks | All workers write theirs in one superstep | Each when it is full: at G = 131 some worker would delay every superstep |

The machine had a load average of 50 to 170, under which one build's CPU time varied by 40% within minutes. Every finished run was exact.
In-process figures are of one cell without sockets; pairs of them ran back to back or at the same time.

| Change, in process | Sample | CPU, s | Wire, MB |
|---|---|---|---|
| The rewrite, with a scalar code | `powerlaw-300m`, G = 8, 4.3e8 keys | 9.65 to 8.59 | 761 to 704 |
| | `regional-330m`, G = 11, 4.7e8 keys | 8.08 to 6.74 | 276 to 248 |
| Vector loops for the code and for duplicates | `powerlaw-300m` | 22% of the profile to 8% | |
| 80M keys per worker instead of 27M | `powerlaw-300m` | 4.7 to 4.15 | 453 to 469 |
| 215M | | 4.18 | 501 |
| Depths from the measured row length, not the mean degree | `regional-330m` | 11.7 to 11.3 | 484 to 460 |
| Five forward depths for light starts instead of three | | the same edges | the same |
| Batches of 1.8, 3.6 and 7 MB | 131 regions, G = 131 | 24.1, 23.7, 23.7 | 1,153, 1,152, 1,170 |

A key takes 14.1 bits at G = 8, 15.6 at G = 11 with communities, and about 20 at G = 131; the prototype needed 22.8 and 28.6 for the
last two. It costs 12 to 14 ns with communities, 15 without, and 18 at G = 131, on a machine on which a row took 30 ns instead of
17.5. The profile is flat: rows 21 to 28%, filters 14 to 18%, sorts 10 to 18%, the code 7 to 11%. In a node, `malloc` and `memmove`
took 13% until the steps reused their arrays; with the larger key space, that took `powerlaw-300m` from 600 to 498 CPU seconds.

| Graph, G, nodes of 1 thread | Search, s | CPU, s | Wire, GB | Peak RSS, MiB |
|---|---|---|--:|--:|
| `powerlaw-300m`, 8, 32 | 22.8, 26.6 | 498, 491 | 42 | 414 |
| The same by `join` of version 0.1.0 | 17.1, 19.9 | 464, 439 | 52 | 428 |
| `regional-330m`, 11, 32 | 23.6 | 380 | 14.4 | 419 |
| `explosive-300m`, 8, 32 | 32.5 | 692 | 58 | 417 |
| `hub-50m`, 8, 32 | 4.3 | 55 | 4.4 | 218 |
| `bank_hubs 50000`, 8, 32 | 0.2 | 3 | 0.07 | 92 |
| 131 regions of 1M edges, 131, 131 | 24.8 | 366 | 11.5 | 178 |

Nodes had 512 MiB, and 600 in the last row. The test with k = 16 now takes 22 s, the writing of its input included.

- **Wrong guess:** 5 to 7 ns a key. At small G the rewrite gained only 11 to 17%.
- **Inner frontiers still forced slices,** because all depths are candidates for a meeting: 284 in a small test. Removing
  duplicates across the depths brought that under 100.
- **A livelock,** found by an independent check. Dividing a batch counted as progress, and its parts were then merged into a
  child equal to its parent.

## Cells

Choosing each partition's replica greedily ran one cell on 131 nodes with two workers each. A matching runs two; together with
half as many ranges, that took the search from 34.0 to 24.8 s.

On 22 machines of 2 cores, `regional-330m` at G = 11, one or two runs each:

| Assignment | Search, s | Cores idle | Whole job, s | With one machine at a third of its speed |
|---|---|---|---|---|
| Equal shares; a slow node runs fewer workers | 20.8, 23.0 | 32 to 40% | 32.8, 34.8 | 41.3, 45.8 |
| Shares by CPU time; a slow node runs none, and three others load its partition | 22.8, 21.5 | 34 to 38% | 34.3, 32.8 | 37.9 |
| `join`, at the time of the second row | 20.0 | | 31.4 | 33.9 |

The rows ran on different machines. **Wrong guess:** with equal shares one machine was 92% busy and another 35%, so shares by speed
should have gained a fifth. They gained nothing measurable. No machine stays saturated now, but the cells wait for whichever is
busiest at the moment, and further replicas were ready only after 12 of 21 s.

A queueing simulation with speeds that vary by 25% gives the same idle share, and no cheap remedy. None of these was built:

| Busy share, simulated | 22 nodes, G = 11 | 393 nodes, G = 131 |
|---|--:|--:|
| As built | 0.65 | 0.64 |
| Short supersteps preempt long ones | 0.69 | 0.67 |
| Every waking worker preempts | 0.66 | 0.59 |
| The oldest attempt first | 0.67 | 0.62 |
| Half as many cells again | 0.69 | 0.69 |

Not tried: two partitions on every node from the start, and speeds taken from the earlier phases.

## The planner's constants

Bytes per cut edge follow the bits per key. The CPU time per edge follows the two 300M-edge graphs, raised from 1.3 to 1.55
microseconds after the last comparison above; the planner was not run on separate machines with that value. Its term per partition
rests on the one in-process sample at G = 131. The link speed counts only the time in which cores wait, so the planner adds the
two times instead of overlapping them.

| `regional-330m`, 22 machines, before that change | Predicted, s | Measured, s |
|---|---|---|
| `join`, `dfs` | 34, 30 | 24.4, 21 to 23; with a faster `join`, 20.0, 21.5 to 22.8 |
| At 320 Mbit/s a machine | | 61.8, 31.4 to 38.9 |

**Wrong choice.** On the busy local machine the planner first chose `dfs` for `regional-330m`: waits for a core looked like
waits for a link. Nodes on one host now count as having no link.

## `auto` overrated `dfs`

On 131 machines, `regional-4b` was searched in 58 s by `join` and in 81 s by `dfs`, one run each. The planner had predicted 143 and
104 s. Its cost per partition came from workers of 56 MiB, whose queries shrink as partitions are added, and these workers had
512 MiB. That cost is now divided by the worker's memory, which by calculation gives 83 and 104 s. The full size has less free
memory, and has not run with `join`.
