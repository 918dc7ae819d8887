# Loops that wait for store addresses, and rows that wait for the TLB

## Problem

Reading rows took 29% of the search's CPU time on 32 local nodes: 50 to 100 ns a row, where a loop that only prefetches and reads two random cache lines takes 30.
Half of the reader's samples were on loads of lines that it had prefetched twice.

All figures are from a virtual machine with 32 AMD EPYC cores and AVX2, at a load average of 100 to 170.

## Two properties of the machine

**Speculative store bypass is off**, although the guest reports `vulnerable`. A loop with four dependent multiplications per element takes 0.74 ns per iteration if its store has a fixed address,
and 2.2 ns if the address depends on the earlier results. So every load waits for the addresses of all earlier stores, and a branch-free compaction or a scatter runs at the latency of its loads.
`output-path.md` lists this as a wrong guess, from another machine or a loop with too short a dependency.

**The host maps the guest's memory in small pages.** A pointer chase over 8,192 cache lines takes 16 ns a step if they are adjacent, and 180 ns if each is in another 4 KiB of the guest's huge pages.
A prefetch that misses the TLB is often dropped: with one prefetch per line, a random row costs 56 to 74 ns, and with two it costs 27 to 43.

## The row reader

Variants were chosen at random for each query of one process, so all had the same load. Nanoseconds per row for the ranks 300,000 to 400,000 of `powerlaw-300m`, without a filter; only figures of one row are comparable.

| Change | Without | With | Kept |
|---|--:|--:|---|
| Prefetch the offsets of irregular rows | 74.6 | 73.3 | yes |
| That, and unpack the strips to fixed addresses before compacting them | 80.3 | 73.4 | yes |
| Collect the irregular rows as bits instead of by compaction | 77.8 | 76.3 | yes |
| A third prefetch, 16 strips ahead | 74.1 | 71.4 | yes |
| Load no half of a strip that is past the row's end; no quarter | 75.4 | 74.6; 77.9 | no |
| Compute the row ends before storing them | 73.4 | 77.8 | no |
| Only the burst of prefetches; only the interleaved ones | 74.6 | 93.0; 82.6 | no |
| Loads instead of the burst of prefetches | 74.1 | 93.5 | no |
| Bursts of 24 strips instead of 64 | 74.1 | 75.1 | no |

**Wrong guess:** that the number of cache lines per row was the limit. The page walks are, and reading fewer lines of the same page saves nothing.

## Other loops

`run_grouped_loop` loads eight values before it stores any. CPU seconds from `perf`, for rank 1 and the ranks 300,000 to 400,000, in two processes side by side. Unchanged functions were about 10% slower in the second.

| Function | Before | After |
|---|--:|--:|
| The three functions of the row reader | 7.05 | 6.23 |
| Radix sort of edges | 1.15 | 0.82 |
| Grouping account keys by partition | 0.40 | 0.29 |
| Inserting into filters | 1.20 | 1.16 |
| Compacting selected vertices | 0.31 | 0.27 |
| Looking up predecessors, with a second prefetch | 1.75 | 1.71 |
| Numbering vertices | 1.99 | 2.14 |
| Extending single paths with a branch | 1.83 | 2.00 |

The last two wait for cache misses, and gain nothing that the noise would show.

## The whole search

With 64 partitions of a graph with 131 communities, in one process and side by side: 8.4 and 8.7 CPU seconds before, 7.5 and 7.7 after.

On an idle machine with 32 nodes and the data directories in memory, fa48e44 against b984902, which also has block version 5. Seconds of the search phase, all with the expected answer:

| Graph | Before | After |
|---|---|---|
| `powerlaw-300m` | 15.8, 14.6, 13.8 | 13.9, 13.4, 12.5 |
| `regional-330m` | 16.2, 13.0, 12.4 | 13.7, 14.1, 13.7 |

The median of `regional-330m` is worse. Its later runs followed three jobs on the disk, and the earlier ones did not.
