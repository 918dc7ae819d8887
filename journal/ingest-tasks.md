# Ingest as tasks: buckets in the cache, and fewer bytes

The two shuffles were later [replaced](ingest-one-shuffle.md), and freed memory is now [reused](page-reuse.md).

## Problem

In the release any one node or link restarted all of ingest, and a worker needed a dictionary of all its accounts. On
`powerlaw-300m` the phase sent 6.34 GB, and a profile of its later part had the dictionary (6.7 s) and the sort (3.4 s)
among the three largest entries. The target was half the time, also for Parquet and IBANs.

**The time target was missed.** Bytes fell by a tenth for integers and by 42% for IBANs. Every time below comes from a
virtual machine with 32 AMD EPYC cores at a load average of 50 to 400, where equal runs differ by up to two times.
Wall times mean little there, so these are CPU times.

## Options

The two shuffles of [ingest-shuffle.md](ingest-shuffle.md) stay. Only the last row was built; the others are arithmetic.

| Design | Why not, or why |
|---|---|
| A dictionary at each reader | At the full size a task sees few IDs twice, and a request, a reply and the edge exceed 16 bytes |
| Edges stay at the target's shard, which asks for the numbers of its sources | 7.5 bytes per distinct source in place of 6 per edge, and nearly all are distinct |
| One dictionary per shard, as in the release | A cache miss per row, two for text, and a limit on the accounts of a shard |
| **Buckets by hash within the shard** | One more scatter of every record. After it, the dictionary and a counting sort stay in the cache at any scale, and edges leave sorted by source, so a source number takes 1 byte and not 3 |

Chunks arrive in the order of their producers. So the stable sort by target in `build` completes a radix sort that began in
`number`, and duplicates are adjacent without a comparison sort.

A worker used to check its files when all had read theirs. Tasks run at different times, so a file rewritten with the
same size and time between two of them would pass the checks of both. Hence the `verify` stage, which took 12 to 164 ms.

## Floors

| Step | Floor, bytes a row | Built | Floor, ns a row | Built, user + system |
|---|---|--:|---|--:|
| `read` | 9.9 for two unsorted 12-digit IDs; about 8.3 if each chunk were sorted | 10 | about 5: a copy from the page cache and one scatter | 14 + 8 |
| `number` | 5.5: an ID and a difference of 4.3 bits | 6 | about 6: three scatters and a lookup | 24 + 23 |
| `build` | about 2.7 with Elias-Fano rows at 16.7M accounts | about 3.1 | about 5: two scatters and a lookup | 24 + 24 |

The time floors are estimates from one measurement: hashing a key and scattering it to 128 cursors in the cache took
1.5 ns at best. The same loop takes 4 ns in the loaded cluster, where it writes to main memory. The built times are
from one profile of the second job on 32 local nodes.

## Steps

Nanoseconds a row in single profiles of one process, on 30M rows.

| Change | Before | After |
|---|--:|--:|
| Integer batches bypass the row filter, and their loops have no code for text (filter and scatter of `read`) | 10.7 | 5.1 |
| Field ends with the widest vectors | 7.3 | 4.1 |
| Two integers per vector, without branches | 6.2 | 5.3 |
| Decoding fused with the lookup, and the next page prefetched | 16.1 | 10.5 |
| An insertion sort for the few edges that a hub's bucket leaves out of order | 4.5 | 1.0 |
| Packing and unpacking IBANs with Highway's compression, in place of SSE tables | 43 | 29 |
| An inline test that an IBAN is no integer (row filter) | 20 | 12 |
| One inline prefix test for labels and header names, on IDs of letters | 31 | 6 |
| A Snappy decoder of our own, Parquet with integers | 34 | 16 |
| The same with IBANs | 161 | 55 |
| Shard edges as bit-packed differences: 2.59 bytes a row in place of 3.37 | 1.0 | 3.4 |

The packaged Snappy library calls its helpers through the offset table for every element, in each of the three builds
that Arrow accepts. Arrow has no hook for a codec, so the program defined `snappy::RawUncompress` itself. Alone, it takes
6.9 ns an integer against 16.9, and 20.1 an IBAN against 48.7.
That decoder is commit c5c47f2. It was removed again: decompression belongs to a library, and replacing a symbol that Arrow
calls can break with any upgrade. A better build of the library would gain the same.

A timeline of the cluster showed two idle periods. The shard of the hub started last, and two cores ran for 0.5 s of a
1.8 s stage; tasks now report their largest chunks, and such a shard starts first. And each wave of `build` waited about
0.5 s for the disk, so a shard's two blobs now sync together. Neither change was timed alone.

## Result

CPU seconds of the phase in the first job of a new cluster, with nodes of 1 thread and 512 MiB and their data on tmpfs.
Edge counts and component digests agreed in all runs.

| Input | Nodes | Release | Tasks | Wire of the release | Wire of the tasks |
|---|--:|---|---|--:|--:|
| `powerlaw-300m` | 32 | 50.0, 56.6, 44.0 | 46.3, 54.4, 40.1 | 6.34 GB | 5.6 to 5.8 GB |
| 30M integers, CSV | 4 | 4.1, 3.8, 3.9 | 2.6, 3.5, 2.4 | 506 MB | 437 MB |
| 30M integers, Parquet | 4 | 4.3, 5.4, 4.2 | 4.6, 3.3, 3.2 | 506 MB | 438 MB |
| 30M IBANs, CSV | 4 | 10.3, 8.0, 7.2 | 6.4, 6.8, 5.9 | 1,752 MB | 1,014 MB |
| 30M IBANs, Parquet | 4 | 13.9, 16.1, 11.7 | 11.1, 8.0, 10.4 | 1,752 MB | 1,010 MB |
| 30M IDs of 12 letters, CSV | 4 | 7.2, 6.5, 5.5 | 4.8, 5.8, 9.2 | 1,060 MB | 991 MB |

Runs alternated, except in the two rows of text CSV, whose tasks were measured again after the last fix below.

## Wrong guesses

- **That instructions were the cost.** The largest entry is the kernel's clearing of pages: 27 of 61 CPU seconds in the
  first job of a cluster, and 6 of 35 in a second job. The likely cause is that the host backs the virtual machine's
  memory only when it is touched. Chunks stay until the phase commits, so 16 bytes a row are resident at once.
- That the scatter loops stalled on their stores. Splitting the hash from the scatter gained nothing in a microbenchmark.
- That the first version with buckets would already be faster. With text IDs it was slower than the release.
- That 20 bytes a row would size every shard. With IDs of letters `number` was a little short of memory, spilled nearly
  all its records, and the phase took 6.4 to 11.9 s. Such a task may now have twice the usual memory.

## Left

- Reusing touched memory between tasks and phases, in place of returning it to the kernel.
- `ChunkWriter` copies every byte once more, and the checksum reads it again.
- IDs without digits are not packed, and text IDs take about three times the user time of integers.
- A task with a filter or an exclusion list does not use the integer path of `read`.
- A time and an amount would follow the keys in both shuffles. The sorts are stable, so they need only carry those
  fields, and `build` must then keep parallel transfers.
- Nothing here was measured on separate machines.
