# Ingest: each ID crosses the network once

## Problem

On separate machines a byte sent costs 5 to 6 ns of CPU time, and `regional-3b` sent 20 bytes per edge in ingest: both IDs to the
source's shard, then the target's ID again. The aims were 12 bytes, and 1.2 s for `powerlaw-300m` on 32 local nodes.
**Both were missed.** An unfinished stored job must get the same vertex numbers if it repeats ingest, so the shard function and
the order within a shard were fixed. A test now pins both; its digest was confirmed with the previous code.

## Options

Calculated bytes per edge for 39-bit random IDs and tasks of 13M rows of `regional-3b`, without the 3.4 of the shard's second copy.

| Design | Bytes | Verdict |
|---|--:|---|
| Two shuffles, as before | 16 | |
| The same with every chunk sorted and Elias-Fano coded | 12.5 | Two more full sorts, and nothing for text IDs |
| The reader looks up both IDs, by a bijective hash that also selects the shard | 8.8 | The only one well below the aim. It needs new vertex numbers and a new component table, and an estimated twice the CPU time |
| The same with today's shard function | 10.5 | Also new numbers. At the full size it sends 14.6 |
| **The reader looks up only the sources** | 11.5 | Chosen. The numbers stay, text gains most, and times and amounts can travel once, beside the targets |
| ... and drops the ID bits that the order hash implies | 10.5 | Not built: inverting the Fibonacci hash takes a table, for 7% of the bytes |

[ingest-tasks.md](ingest-tasks.md) had rejected a lookup, because a request, a reply and the edge exceed 16 bytes. That
overlooked the order. If a reader sorts its sources by the hash that numbers them, both the replies and the numbers that it
passes on nearly ascend: 1 and 2 bytes instead of 3 and 4. One counting pass is enough, since the codec allows small descents.

## Floors

For `powerlaw-300m` with 256 tasks and shards, so 4,600 rows a chunk. The bytes are calculated, and the times are from one profile.

| Step | Floor, bytes per edge | Built | User time, ns per edge |
|---|--:|--:|--:|
| Sources, 0.8 per edge | 2.9 as sorted sets | 4.1 | 27, with parsing and the targets |
| Their numbers | 0.6 | 0.8 | 9 |
| Targets | 4.9 | 5 | |
| Source numbers to the targets' shards | 1.7 | 1.9 | 6 |
| The shard's second copy | 2.9 | 3.1 | 21 |

A measured run sends 13.9. The user time alone is 0.6 s on 32 cores. Reading, sockets, copies and
file writes add about as much, and the [first touch](page-reuse.md) of 13 bytes of chunks per edge up to 0.5 s.

## Results

Local runs are from a 32-vCPU virtual machine at a load average of 60 to 140. They alternated, and all had the same digests.

| Input, cluster | c945caa | a57970d | Now |
|---|---|---|---|
| `regional-3b`, 12 machines of 8 cores; one run, before the overlap below | | 65.8 GB, 29.8 s | 47.7 GB, 28.6 s |
| `powerlaw-300m`, 32 nodes: bytes per edge | 20.9 | 18.7 | 13.9 |
| The same on a disk: seconds of ingest and SCC | 5.5, 4.4, 4.4 | | 4.2, 3.4, 4.1 |
| The same without idle spill directories, at a load of 190 | 4.0, 4.5, 4.3 | | 3.5, 3.3, 3.0 |
| The same in another series | | 4.7, 3.8 | 3.0, 2.9 |
| 30M IBANs, CSV, 8 nodes, AVX2 only: bytes per edge | 67.6 | 38.7 | 25.2 |
| CPU seconds | 11.1, 9.5, 11.0 | 13.5, 14.8, 10.6 | 5.6, 6.9, 6.9 |
| 30M integers, CSV: CPU seconds | 4.4, 4.4, 5.2 | 3.8, 4.8, 4.3 | 4.8, 5.2, 3.8 |
| 30M integers, Parquet: CPU seconds | 4.2, 4.3, 4.4 | 4.8, 3.3, 4.2 | 4.6, 5.0, 5.2 |

With integers the sorts in `read` and `build` cost what loopback sockets save, or up to 15% more. On the separate machines 28% fewer
bytes gained almost no time in that run: `read` took 5.1 s instead of 2.9, during which the links are idle.

| Single change | Gain |
|---|---|
| Packing text with a table of SSE shuffles. Highway emulates byte compression without AVX-512 | 54 to 8 ns an IBAN with AVX2, and 10.5 to 9.5 with AVX-512 |
| The SCC phase starts while the shards sync. The disk had bounded `build` | Ingest and SCC: 3.3, 4.3 s to 3.0, 2.9 s |
| Gathering 128 sorted rows and prefetching their text before comparing it | 36 to 29 ns an IBAN row; integers 3% slower |
| Edge frames decoded by vectors | 5.6 to 3.0 ns an edge |
| A spill directory only for a task that spills | Not timed. ext4 without a journal spent 6% of the CPU time skipping recently deleted inodes |

**Wrong guess:** that Highway's compression had been a gain. It was timed only with AVX-512, and was why IBAN ingest had become
slower than in c945caa. Splitting the hash from the scatter was tried again, and again gained nothing.

The overlap has a cost: the chunks are released for it. If both holders of a shard are lost before the commit, or the coordinator
together with a node's task results, all of ingest runs again.

## Left

- On two nodes of 16 threads ingest took 4.6 and 4.7 s; a57970d took 7.8, but c945caa 3.1 to 3.8 in other series. Its nodes touch 2.0 GiB, and these 3.4.
- Pulling chunks while `read` still runs. The targets are a third of the bytes, and depend on no other stage.
- `ChunkWriter` copies every byte, and rounds each batch up to huge pages: a calculated fifth of the chunks' memory.
- Zstandard takes about half of `read` for Parquet integers.
