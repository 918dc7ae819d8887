# Generated workloads and the peer benchmarks

## Problem

A benchmark must check its answer, and must run from a plain clone, where the independent workload suite is
absent. So `roundtrip generate` needs graphs of realistic difficulty with known answers.

## The generator

Chung-Lu with a counter-based random stream: edge i is a pure function of the seed and i. Thread count, part
count and machine share therefore cannot change the graph, and no machine needs a degree table (2.1e9 vertices
would need 17 GB). The price is one `pow` per endpoint. A libm that rounds differently could move an edge; the
recorded digests would show it. Not observed.

The in/out correlation decides the output size. Cycles at k = 6 and exponent 2.5, from the reference program:

| Vertices, edges | correlation 0 | 0.005 | 0.02 |
|---|--:|--:|--:|
| 100k, 1M | 211,944 | | 827,470 |
| 560k, 10M | 5,937,924 | 11,028,570 | 52,913,395 |
| 1.67M, 30M | | 18,862,689 | 132,276,492 |

The named graphs use 0.02, which is closest to the suite's `powerlaw-10m` (77M cycles) and `powerlaw-30m` (122M).
My first guess for the default was 0.1; the table shows that it would make the output the whole cost.

The answers are recorded from the reference program, not from `roundtrip`, so a wrong product cannot pass its
own benchmark. The reference reads integer IDs only, so the IBAN variants are checked by counts and not by digests.

## Peers

Load plus search seconds at k = 6 on 8 cores, one run each, with other builds running (load average up to 19):

| Peer | `powerlaw-100k` | `powerlaw-1m` | `powerlaw-10m` |
|---|--:|--:|--:|
| DuckDB 1.5, half-path join | 0.34 | 1.8 | 37 |
| igraph 1.0 | 7.1 | | |

The suite's own figure for such a join on `powerlaw-10m` is 24-29 s, so I looked for a handicap in my SQL:

| Variant | Seconds | CPU seconds |
|---|--:|--:|
| batches of 12M half paths (kept) | 37.2 | 282 |
| every table expression `MATERIALIZED` | 34.0 | 257 |
| batches of 48M half paths | 34.8 | 261 |

The differences are within the noise of that machine. The profile shows no repeated work: loading takes 2 s,
planning 1.3 s, and the heaviest start vertex alone 20 CPU seconds, 12 of them in one hash join whose build side
has 45M rows. A claim against DuckDB should use the better of this benchmark's figure and 24 s.

## All peers beside the product

`./dev bench peers-100k peers-10m --workloads DIR` on the suite's graphs, with 8 nodes and the peers confined to the same
8 cores. Every peer that finished had the expected counts by length. Seconds, load included:

| Graph | Priority | `roundtrip` | DuckDB | igraph | NetworkX |
|---|---|--:|--:|--:|--:|
| `powerlaw-100k` | normal; three runs | 0.080 to 0.091 | 0.135 to 0.138 | 2.3 to 2.4 | not run |
| `powerlaw-100k` | lowest; one run | 0.29 | 1.2 | 5.5 | 226 |
| `powerlaw-10m` | normal; one run | 1.64 | 16.9 | not run | not run |
| `powerlaw-10m` | lowest; one run | 2.57 | 34.9 | over 600 | over 600 |

Builds of the lowest priority kept the load average at 50 to 160 throughout, so only the rows at normal priority are
timings; the others show the order of magnitude. igraph and NetworkX use one core. A separate run of igraph on
`powerlaw-10m` was stopped unfinished after 2,378 CPU seconds, and one of NetworkX on `powerlaw-100k` took 261. A peer
that times out is not repeated, so `peers-10m` takes about 21 minutes, or under one with `--peers duckdb`.

## Sweeping the partition count

`--sweep-partitions` alternates the planner's choice with given counts. The planner's own runs count as a candidate for
the best, so `planned_over_best` is never below 1, and it includes noise: give the planned count too, and the two
identical configurations show how much. On `generated-1m` under load they differed by 5%. A first real use, on
`powerlaw-30m` and 8 nodes of 200 MiB under load, one run each: G = 1 was refused for memory, the planner chose 5
(7.7 s), and 8 took 7.3 s.

## Strategies on small graphs

These figures are those of the release ac74320, and were not repeated.
8 nodes and 8 partitions. The dense graphs have a fixed number of uniformly random out-edges per vertex.

| Graph | k | `join` | `dfs` | `join` wire | `dfs` wire |
|---|--:|--:|--:|--:|--:|
| sparse: `powerlaw-10m` | 4 | 0.97 s | 1.09 s | 571 MB | 579 MB |
| sparse: `powerlaw-10m` | 6 | 3.5 s | 8.6 s | 2.0 GB | 6.2 GB |
| sparse: `powerlaw-100k` | 10 | 0.35 s | 2.3 s | 17 MB | 1.2 GB |
| dense: 2,000 vertices of degree 150 | 4 | 0.78 s | 5.9 s | 138 MB | 3.2 GB |
| dense: 300 vertices of degree 30 | 6 | 0.46 s | 5.4 s | 10 MB | 4.1 GB |
| dense: 40 vertices of degree 9 | 10 | 0.43 s | 6.2 s | 0.2 MB | 5.2 GB |
| a ring of 7 fully linked layers of 100 vertices: 7e12 paths, one cycle | 6 | 0.24 s | 0.21 s | 39 MB | 43 MB |

## Review of `bench/`

A model reviewed it. `__main__.py` held both the options and the runner, `job.py` also read `/proc` and checked streams, and
`reads.py` held the lookups; each now has a module. Three copies of "run a reading command and check its exit status"
became `CompleteJob.open_output`. Two targets had no scenario (the layered graph, and `dfs` on `explosive-300m`), and
`--reference measure` aborted on `Wiki-Vote.txt`, because the reference reads only a directory of CSV files.
