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

## Out-edges as distances

A worker now visits its vertices in rank order, so the targets that it sends to one builder ascend. A record is the
source's row and the distance from the last target, in a fixed width with an escape. On `powerlaw-300m` and 32 nodes that
is 4 bytes instead of 6, and the phase's traffic fell from 6.71 to 6.14 GB; by calculation it is 5 instead of 8 on the full
job. User time was unchanged (16.5 and 16.9 s): the sender's scattered reads cost what the builder gained by no longer
reading each cache line before it stores an entry.

## Spreading the pieces

Two nodes stored a partition and sent it to its other replicas, so loading took (replicas - 2) / 2 transfer times: 3 s at
G = 28 on 283 machines, after 2 s in which those nodes received it, and about 70 s in all for `tiled-3b`. An earlier trial
gained only 1 s at four replicas and was dropped (`separate-machines.md`); it matters from there on.

| Option | Verdict |
|---|---|
| A chain or tree of replicas that pass on what they have | Needs a second way to serve pieces, from memory, and a slow node delays all behind it |
| Builders push every piece to all replicas during the phase | The assignment would have to be fixed before the commit, and one slow node would hold up the phase |
| **Store each piece on its builder and one more of its partition's hosts** | Chosen. Loading stays a plain read of blobs, in which every host sends about as much as it receives |

One copy is now local, which by itself took the phase's traffic on 32 nodes from 7.71 to 6.71 GB. The price: a partition
whose hosts all went away needs one holder of each piece back, not just one of two nodes.

## Not built

- Compressing stored rows. Elias-Fano would take about 21 of 24 bits on the stand-in, by calculation, and decoding would
  cost most of what the wire saves.
- Writing the in-edges while the out-edges travel. It needs a new piece format, and the profile puts the overlap at 0.3 s.

## Where the time is now

`powerlaw-300m` on 32 local nodes, three alternating runs at a load average near 70. User seconds of ingest, SCC and
partition were 24.9-27.2, 4.6-6.0 and 11.3-12.4 before all of the above and the changes to ingest, and 16.5-18.2, 5.5-6.5
and 9.9-10.6 after. Wall time did not separate under that load: 4.6, 5.8 and 5.6 s before; 6.7, 6.0 and 5.6 s after. In single
runs it was 5.8 s against 3.7 s on two nodes of 16 threads, and 5.7 s against 4.5 s at 256 MiB.

System time is now as large as user time, and varies from run to run by a factor of three. In one profile, 43% of all samples
were the kernel zeroing pages that the hypervisor had taken back: 24% for the page cache under `write`, and 19% for arrays.
