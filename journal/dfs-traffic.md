# The traffic of the strategy dfs

## Problem

On `explosive-300m` (32 nodes, G = 8, 512 MiB) the search moved 683 GB at 8ad0550, against 464 GB recorded for ac74320.
It reproduced: d1f7e85 had moved 696 GB and committed 96% of the cycles when it was stopped after 280 s.

**Wrong guess:** that a small graph would show it. `explosive-10m` and `explosive-30m` here are the same generator
settings with 10M and 30M edges and a hub scaled with them. On the first, ac74320 moved 28.9 GB and d1f7e85 29.8 GB. That is
71 bytes per cycle, so travelling paths explain about 380 GB at full size in both versions, but not the difference.

## Cause

A temporary log of each attempt's queries, in a build that already had the bundles below, showed it. The heaviest start
was planned as 136 slices and ran as 3,694. Every slice repeats the blocking pass, which for this start is 38 MB of rows,
a long row and 4 MB of bitmaps: 166 GB for one start.

A slice whose time is up defers its remainder as up to 16 children, by extrapolating the time per edge so far. It takes
its meeting vertices in rank order, so hubs come first, and they have the most cycles per edge. `dfs` pays for every cycle,
and nearly every slice was split 16 ways. `join` rarely reaches its time slice. The scans of a015291 made slices fewer and
their repeated part larger (`heavy-starts.md`), which most likely made the splits expensive; ac74320 was not instrumented.

## Options

`explosive-300m`, one run each, on a busy machine, so compare counts and bytes. The first two were stopped at 170 s.

| Build, each with bundles | Slices of rank 0 | Their queries | Whole search |
|---|--:|--:|---|
| Deferral unchanged | 3,694 | 166 GB | 331 GB at 76% of the cycles |
| Children worth 16 instead of 4 blocking passes; a fifth instead of a third of the memory for paths | 2,082 | 94 GB | stopped |
| **At most one child per 16 blocking passes of elapsed time** | 429 | 20 GB | 220 GB, 130 s |

- **Wrong guess:** that a larger factor would do. The extrapolation is so far off that 128 slices still became 16 each.
  Elapsed time needs no estimate, and bounds the repeated work by the work done.
- **Wrong guess:** that the outermost edges were fetched again for lack of memory, and a fifth more would keep them. A slice
  fetched 38 MB with either share, so the shares are unchanged.

## Bundles

A path used to travel with a 10-byte header and all its vertices, and the origin looked up each vertex of each cycle in a
trie. Now the owner of a meeting vertex gathers its paths, and sends the header and the later vertices once per bundle.
Every path still visits the owner of each of its vertices, which drops it if it is not simple. A wave holds up to four times
the cycles in the same memory. With bundles alone, the search of `explosive-10m` moved 9.8 GB on 8 nodes, against 29.8 GB
on 32 nodes before.

The next rows are `explosive-30m` on 32 nodes of 256 MiB, alternating on a shared machine, each on top of the one before:

| Change | Search, s | Search CPU, s | Kept |
|---|---|---|---|
| Bundles and the limit on children | 18.6, 19.2 | 366, 374 | yes |
| The origin skips every list of heads that it has seen, instead of only the previous one | 17.1, 18.4 | 336, 358 | yes |
| A worker that waits for packets preempts the other worker of its thread | 16.6, 16.8 | 346, 339 | no: near the noise, and every phase shares that wait |
| A meeting vertex is split above 2^24 pairs instead of 2^26 | 16.7, 16.9 | 346, 345 | no |

## Result

The strategy `dfs` on 32 nodes of 512 MiB, G = 8, on a shared machine. The runs on `hub-50m` alternated; the others did not,
so only their bytes compare. Every complete run had the expected counts and digests.

| Graph | Before (d1f7e85): job, s | Search, GB | After (8809b5f): job, s | Search, GB | Peak RSS, MiB |
|---|---|---|---|---|--:|
| `hub-50m` | 59.4, 52.8, 51.7 | 99, 102, 100 | 18.4, 27.5, 17.9 | 23, 29, 23 | 309 |
| `explosive-300m` | over 280 | over 696 | 162 | 226 | 422 |
| `powerlaw-300m` | 63.4 (3bb7260, idle machine) | 142 | 60.0 | 84 | 409 |

Attempts are longer now: those of the heaviest start took 6.5 s on average, against 1.8 s. A failure discards more work, and
a single heavy start can leave a longer tail.

## Left

The cores are about 63% busy. In the full run, workers spent 67% of their time in waves, computing or waiting, and 18% in
forwarding after their own task had ended. Each round of a wave waits for the slowest worker of the cell, and the first
also for its blocking pass. That probably explains the idle cores on 400 machines too, which were not profiled. Removing it
needs a router that runs beside the blocking pass.
