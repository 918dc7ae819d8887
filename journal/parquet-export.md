# Exporting cycles to Parquet

**Problem.** The target is 5M cycles a second per core, or 200 ns per cycle, with six string columns.

The input is every fourth segment of `powerlaw-30m`: 35M cycles in 1,042 blocks, with 0.56 block accounts per
cycle. Times are CPU time per cycle. The machine had a load average of 50 to 110 on 32 cores, so they are high and
vary by 30% or more. They include decoding, which takes 60 to 120 ns by itself; decoding and CSV take 80 to 120 ns.

**Wrong guess:** that the library's dictionary encoding would cost about 20 ns per value. It cost more than twice
that, mostly in `PutByteArray` and `memcmp`. No setting of the library's column writers came close (one run each):

| Encoding | zstd 1 | zstd -3 | Snappy | LZ4 |
|---|---|---|---|---|
| Dictionary | 575 ns, 11.4 B | 577 ns, 16.9 B | 496 ns, 18.2 B | 537 ns, 18.3 B |
| Plain | 453 ns, 11.4 B | 397 ns, 18.2 B | 350 ns, 24.6 B | 332 ns, 23.1 B |
| Delta byte array | 393 ns, 14.6 B | 425 ns, 21.8 B | 458 ns, 23.9 B | 466 ns, 24.0 B |

A block already names its accounts by index, so hashing six strings per cycle is wasted. `CycleParquetWriter`
hashes each account once per block and row group, and builds the dictionary and index pages itself. Three rounds,
with the four programs running side by side:

| Writer | ns per cycle | Bytes per cycle |
|---|---|---|
| Library, dictionary, zstd | 458, 567, 442 | 11.4 |
| Own pages, zstd (chosen) | 241, 291, 329 | 11.3 |
| Own pages, Snappy | 299, 373, 302 | 15.6 |
| Own pages, LZ4 | 305, 339, 380 | 16.6 |

DuckDB computes the same row count and row hash from the old and the new file. Two other single runs took 207 ns
(Snappy) and 377 ns (zstd), so the target is not shown to be met; it needs an idle machine. After decoding, the
largest cost is `insert_account`, whose probes miss the cache.

## Second round

On an idle machine that writer reached 4.5M cycles per CPU second. Hashing and comparing accounts was 30% of its
profile, zstd 23% and enumeration 25%. The following are the fastest of four replays of each block, with the programs
of one table sharing one core (`output-path.md` has the method), in ns and bytes per cycle:

| Writer | Heavy starts of `powerlaw-300m` | `powerlaw-30m` |
|---|---|---|
| Before | 185 ns, 8.65 B | 248 ns, 12.2 B |
| No hashing for large blocks, 16-bit indexes, a zstd level per page, packed paths | 102 ns, 7.94 B | 130 ns, 11.5 B |
| That, with a branch for new dictionary entries | 97 ns, 7.94 B | 128 ns, 11.5 B |
| That, with each batch sorted by rotation (chosen) | 90 ns, 6.71 B | 123 ns, 9.92 B |

- **No hashing.** The accounts of one block are distinct, so a block of over 32,768 accounts gets row groups of its own.
  Smaller blocks still share a hash table, or their row groups would be tiny.
- **Packed paths** and rotating whole batches cut decoding and listing from 32 to 21 ns, in another run.
- **Wrong guess:** that numbering the dictionary without a branch would be faster. Consecutive rows repeat an account, so
  each load waits for the previous store.
- **Sorting by rotation** keeps a group's shared accounts in the same columns. It costs 3 ns and saves 10 later.
- **A level per page** needed page headers of our own, 25 lines, because the library has one level per column:

| zstd, heavy starts | Dictionary pages | Index pages |
|---|---|---|
| Level 1 | 28 ns, 3.01 B | 32 ns, 3.34 B (chosen) |
| Level -3 | 17 ns, 5.82 B | 22 ns, 4.42 B |
| Level -30 with Huffman-coded literals | 8 ns, 3.48 B (chosen) | 18 ns, 6.31 B |

DuckDB again computes the same row hash from both writers' files. The whole export of `powerlaw-300m` on 32 nodes, one
run each, back to back, at normal priority beside builds of low priority:

| | Seconds | Cycles per CPU second | Size |
|---|--:|--:|--:|
| Before | 5.7 | 8.3M | 7.9 GB |
| After | 3.2 | 15.8M (15.2M in an earlier run) | 6.7 GB |

That machine ran the old program almost twice as fast as the one that measured 4.5M, so the gain is the ratio, 1.9.

## Memory during a job

Every thread of a node could export at once, each in 36 to 41 MiB, against 16 MiB set aside for the whole API.

| Option | Objection |
|---|---|
| Set aside memory for every thread | The search would lose it all the time, for a rare event |
| Lease all of it from the work memory | A phase holds its lease for minutes, so the export would time out |
| **One part in the memory set aside, more only in idle work memory** | A node exports on one thread during a job |

Free memory is not enough, because a search frees its share between tasks; an export would take it and delay the next
task by seconds. So memory counts as idle one second after the last request of a job. The writer now needs 18 to 21 MiB
for blocks from workers of 70 MiB, 29 MiB from workers of 200 MiB and 46 MiB for the largest blocks. That is above the 16
MiB, and the rest comes from the sixteenth of the node's memory that is set aside for messages. Highest RSS while
`powerlaw-30m` is exported in a loop during a second job:

| Nodes | Job alone | With export, before | After |
|---|--:|--:|--:|
| 2 x 4 threads x 512 MiB | 422 to 433 MiB | 551 MiB | 449 MiB |
| 4 x 1 thread x 256 MiB | 224 to 230 MiB | 257 MiB | 248 MiB |

An S3 upload buffers 10 MiB more, which was not measured and may not fit at 256 MiB.

## Large segments

Once search tasks became longer, the export of `powerlaw-300m` took 9.0 s instead of 5.8 at the same CPU time. A part was
at least one segment, and the largest segments have about 90M cycles, which one thread exports in 6 s.

**Wrong guess:** that dividing a segment into byte intervals would do. One block of 580 KB had 82M of those cycles, and
three neighbors in another segment 25M each, probably around meeting vertices that are hubs. So a block now has at most 2^25
pairs instead of 2^27, and a part takes every n-th block of a large segment. It finds them by reading the block headers,
so no index is stored. Verification is not divided: it takes a sixth of the CPU time, and its totals are recorded per
segment.

Smaller blocks repeat the inner layers of a dense graph. CPU seconds of the job, and segment MB; single runs:

| Pairs per block | `Wiki-Vote.txt`, k = 6 | k = 7 | `bank_hubs 50000` |
|---|---|---|---|
| 2^27 | 1.3, 9.1 | 15.2, 37 | 2.0, 3.3 |
| 2^25 (chosen) | 1.2, 9.8 | 16.8, 61 | 1.7, 3.7 |
| 2^24 | 1.0, 10.6 | 19.0, 78 | 2.2, 3.9 |

`powerlaw-30m` on 32 nodes of a loaded machine exports in 1.6, 1.3 and 1.5 s, and in 1.7, 1.7 and 1.4 s with c945caa.
