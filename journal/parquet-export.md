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
largest cost is `insert_account`, whose probes miss the cache. Prefetching a block's slots is the next step.
