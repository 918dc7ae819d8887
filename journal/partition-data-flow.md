# Partitioning: send each source once, and build pieces in place

## Problem

The phase must filter 303M in-edges by component, count out-degrees, renumber both endpoints and deliver every
edge to two pieces, in 170 MB a worker (18 bytes per edge).

Figures are from worker threads in one process, without sockets or replication, on a 32-core machine with a load
average of 40 to 150.

## Bytes

By calculation, with 3-byte vertices:

| Flow | Bytes per edge |
|---|--:|
| Look up the source's component, count degrees, look up its rank, deliver both directions | 24 |
| Send the source once; its owner reports rejections, remembers the rest and later returns bare ranks | 15 |
| ... with each worker's sources sorted, deduplicated and delta-coded | about 9.5 |

The second is built, and measures 15.4 on `powerlaw-300m` (4.67e9 bytes). The third needs an 8-byte sort key
per edge and so several passes at 170 MB. It would save about 16 core-seconds at 9 ns a byte, and was not built.

## CPU

The first version stored each out-edge straight into its row, with prefetching. That loop and the owner's
lookup of component and out-degree took a third of both phases' profile: 32 workers share one 32 MB cache.
Out-edges now go to buckets of 256 rows first, at one more byte per edge, and the lookup uses a bitmap of the
largest component. The two changes were measured together, in alternating runs on `powerlaw-300m`:

| Version | CPU seconds | Peak RSS per worker |
|---|---|--:|
| Straight into the rows | 45.7, 51.0, 52.7 | 145 MB |
| Buckets and bitmap | 33.6, 29.6, 34.9 | 154 MB |

At a lower load the first version had taken 25 to 33 seconds. Prefetching each bucket's next cache line gave
23.6, 28.6 and 29.9 against 35.8, 28.4 and 30.8, which is within the noise; it was dropped.

## Sizes

| Run of `powerlaw-300m` | SCC: CPU seconds, peak RSS per worker | Partition |
|---|---|---|
| 32 workers, 170 MB (before the buckets) | 8.7 to 11.5, 72 MB | 25 to 40, 117 MB |
| 3 workers, 3.3 GB: 101M edges and 5.6M vertices each | 19.5, 712 MB | 42.5, 1,581 MB |

Peak RSS is the process's, divided by the workers, and includes the exchange's buffers.

## Final figures

Once the machine was quieter (load average 14 to 20) all 32 workers ran at once, and CPU time rose rather than
fell, presumably from sharing caches and memory bandwidth.

| Run, 32 workers | SCC: CPU seconds (wall) | Partition: CPU seconds (wall) |
|---|---|---|
| `powerlaw-300m`, 400 MB | 15.9, 13.2, 14.8 (1.0 to 1.4) | 40.7, 33.4, 32.0 (1.6 to 2.7) |
| `powerlaw-300m`, 170 MB, one run | 22.4 (1.4) | 39.6 (2.1) |
| `chains-20m`, 400 MB | 28.6, 28.3, 29.6 (2.1 to 2.3) | |
