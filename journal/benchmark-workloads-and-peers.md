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
