# What `join` sends, and what could be saved

## Problem

On 131 machines of 2 cores, the search of `regional-4b` took 34.6 s and sent 379 GB in 12.4 million packets. Nothing showed which tasks or hops
sent them. Each attempt now logs its rounds at the debug level (`search_traffic`).

Two searches with different packet sizes give the prices there: 157 microseconds a packet, and 4.4 ns a byte in the tunnel. With the node's own
system calls and TLS, and in full packets, **a byte costs about 12 ns.**

## Where the bytes go

One run of 361628a at G = 42, with a search of 32.5 s:

| Kind | GB | Source |
|---|--:|---|
| Rows of tasks at their home | 227 | counted |
| Rows of stolen tasks, 15% of the attempts | 71 | counted; at home they would send about 30 |
| Accounts | 2 | counted |
| Two remote copies of the segments | 21 | from their size |
| The first load of the partitions; later replicas | 17; 15 | a job at k = 2; the number of loads |
| Cancelled attempts, hedges, the rest | 25 | the remainder |

Attempts that were divided sent 0.6 GB, so discarded batches are negligible. Four partitions, which had one community more than the others, caused 41 GB
of the stolen bytes. At G = 64 the communities pack evenly, and the search sent 337 GB in 31.0 s although each round has more peers.

A simulation gives the split of the rows. It runs sampled tasks of one home in one process, on a cyclic lift of `powerlaw-30m` whose partitions share
one table. At G = 32, for one community:

| Round | Queries, MB | Answers, MB | Packets, thousands |
|---|--:|--:|--:|
| The second layers of both sides | 20 | 223 | 11 |
| The outermost layer of the smaller side | 39 | 411 | 15 |
| That of the larger side | 154 of keys, 179 of filters | 515 of cut edges, 111 of false positives | 28 |
| Accounts | 3 | 5 | 5 |

Times 131, that is 218 GB, close to the count. The same simulation takes 15.5 CPU seconds, so the search itself costs 9 ns per byte that it sends.
**Each 0.01 of the cut share adds 4% to the bytes:** `regional-330m` at G = 10, with a share of 0.31, sends a quarter more than its 11 communities would at 0.25.

## Options

| Option | Result | Kept |
|---|---|---|
| A filter of the whole side for the one partition that has most rows | A stolen task sends 3.70 GB instead of 4.03 per community, at 1% more CPU time. No change at home | yes |
| That choice for every partition, or both filters at once | By the planner's own estimates 0.1% and 0.8% of the last round, for tasks at home | no |
| Internal edges as keys, in a row set of their own, in all rounds | 4.3% fewer bytes at G = 32, for 7 to 10% more CPU time | no |
| The same only in unfiltered rounds (4019de3c) | 4.0% fewer bytes for 5% more CPU time. On a lift of `powerlaw-300m` at G = 131, 6.6% fewer for 15% more in one run | no |
| Reading a large frame only when it has arrived or stalls (b4ebc51c) | Through a device that spaces packets by 1 ms, 21.1 instead of 23.2 packets for 900 KB. **On 131 machines 12.31 million packets against 12.33** | no |
| A fixed receive buffer; a clamped window | On top of that, 0.2 to 0.5 acknowledgments fewer per call; none fewer | no |

Calculated and not built:

| Option | Saves | Costs |
|---|---|---|
| The larger side's cut edges as sorted fingerprints, with each match verified by its reverse row | 20% of the row bytes | A further round, and about 12 ns an edge. That leaves 3% of the time at G = 32 and nothing at G = 131 |
| The smaller side's keys again, in place of a filter of its internal edges | 5% | Reading those rows twice, which leaves 1% |
| Rice codes for keys; an ideal filter | 1.4%; 2% | 2.5 ns a key; a second load per probe |
| A cache of remote rows per node | Only the neighbors of home vertices are read repeatedly. They are 43% of the reads and 4.5 times a partition's size, and each of four replicas would fetch them | A cached row cannot be filtered, and takes 310 bits instead of 125 |

## Wrong guesses

- **That bytes are so expensive that any tighter encoding wins.** One bit costs 1.5 ns. Dividing each neighbor by G, and packing two streams, cost about as much as the four bits saved.
- **That acknowledgments were still over a third of the packets.** On the bulk connections of four machines they were 22%, about one per message, and a data packet had 45 KB.
  Retransmissions were 0.6% of the bytes. Packets now follow the number of rounds and peers, and so the length of the tasks.

## Heavy start vertices on small nodes

On 32 nodes of 256 MiB no worker idles. The slices of `powerlaw-300m` take 196 of the attempts' 454 CPU seconds. In one process the ten heaviest start vertices take 50 s with the
57 MiB that a worker has on a 512 MiB node, and 99 s with 22 MiB. Their inner layers leave little memory, so each reversed slice has many parts, and each part scans those layers.

| Tried, side by side on one core | CPU time |
|---|---|
| Keeping both sides' bitmaps across the parts | 1.4% less with 57 MiB. With 22 MiB the second bitmap makes the parts smaller, and the time is the same |
| Testing a small class before the filter | No change |
| Dividing an inner layer when the parts' scans would cost more | No change with 20, 24 and 28 MiB and one bitmap |

## Other workloads

Search seconds on an idle 32-core machine, the release 7a19867 against 7f0b3527, alternating. All answers agreed.

| Case | Release | Now |
|---|---|---|
| `powerlaw-300m` at k = 4, 32 nodes of 512 MiB | 1.86, 2.15, 1.78 | 1.43, 1.74, 1.47 |
| `powerlaw-1m` at k = 8, the same nodes | 0.45, 0.36, 0.37 | 0.39, 0.39, 0.36 |
| `hub-50m`, the same nodes | 2.65, 2.80, 2.64 | 2.46, 2.53, 2.60 |
| `explosive-300m`, the same nodes | 22.3, 24.9, 22.3 | 23.6, 20.6, 18.8 |
| `powerlaw-300m`, 2 nodes of 16 threads | 10.0, 10.1, 9.9 | 10.9, 10.1, 9.5 |

## Lookups

A component lookup during the search took 91 ms at p99 with the node's threads at a lower priority, while a request that the node answers itself took 25. So the remote reads matter, not the priority.

| Cause | Change |
|---|---|
| The directory of over 33 million accounts is not cached, so a lookup read it first and then the bucket | The bucket's offset has a binomial distribution. Up to 16 KiB around its expected value are read together with the directory. A larger cache would take 131 MB at the full size, and a read that follows a pointer at the holder a new request |
| The headers were preloaded after 16 lookups, in 32 batches. At 15 lookups a second, a tenth of a search's lookups were cold | After three lookups, in four batches |
| A read was hedged after 100 ms | After 20 ms, for a remote read of at most two small parts |

With IBANs at the size of `regional-4b`, 16 KiB cover only 1.2 deviations in the middle of a shard, so by calculation a fifth of those lookups still takes two rounds, and longer IDs always do.
