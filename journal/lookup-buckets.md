# Text IDs at scale: buckets, fewer bits, and what was not worth building

This continues [bank-files.md](bank-files.md). Unless stated, times are CPU time on a 32-vCPU AMD EPYC at a load average of 40 to 170, from programs that ran side by side.
Even then equal code differed by up to 20%, so I scaled profiles by the time of Snappy, which no change touched.

## Problem

A lookup span sends each of its distinct IDs once. That pays on `regional-13m`, but a shuffled night repeats few IDs within a task. These are the distinct IDs per row of
`regional-4b`, counted on a sample of its base graph:

| Rows | 4M | 8M, about one span on a node of 4 GiB | 16M, one task | 32M | 80M | 160M, one of 131 nodes |
|---|--:|--:|--:|--:|--:|--:|
| IDs per row | 1.81 | 1.72 | 1.60 | 1.44 | 1.14 | 0.86 |

So at that size the cost per ID decides, and the span's dictionary missed the cache four or five times for each. On separate machines a byte of ingest
costs about 12 ns: the virtual network and stolen time took 26% of 11.2 s on 262 cores, for 67 GB.

## Each change

| Change | Effect |
|---|---|
| Keys wait in buckets by shard and order hash, and one bucket at a time is reduced to its distinct keys. `translate` walks the same buckets and sorts each in the cache | On `regional-13m` with IBANs, `translate` 2.8 to 1.7 s. A distinct IBAN takes 14 bytes of a span's memory instead of 31 |
| The row filter does not test the IDs that the form check has classified | 25 to 2 ns per row |
| Both together, with the next row | All of ingest 26.7 to 23.7 s, where 7a19867 took 32.6 |
| A group of keys travels without the bits in which all agree | A German IBAN 12.2 to 9.0 bytes, which on a task of `regional-4b` is 15.5 bytes per row. It costs about 10 ns per key, both ends together |
| Doubles, decimals and integers of Parquet are compared with `--min-amount` as numbers | `read` with that filter 7.4 to 5.3 s for 11.8M rows |
| Under `--since` or `--until`, adjacent files go to different tasks. Before, the few files that the filter kept were in one or two | `read` 1.63 to 0.98 s of wall time on 4 nodes, for the last tenth of 104 files. The smaller spans send 110 MiB instead of 79 |

The bits are chosen per group and not by a format for IBANs. Such a format would also drop the check digits, but it would change the order of a shard's accounts, and serve only one kind of ID.

Duplicate edges are now removed within a round instead of a whole task, so `regional-13m` sends as much as before: 442 MiB against 436, and 1,210 for 7a19867.
With few repeats (every 30th file of `regional-330m`, 3 nodes of 1 GiB) ingest sent 1,203 MiB against the 1,504 of 7a19867, of which a calculated 560 are the copies of the shards. **It took the same CPU time**, 38.7 s against 39.7.

## What failed

| Try | Result |
|---|---|
| Decoding, hashing, interning and marking a page's keys in separate loops | Up to 15% of that step with few repeats, and 10% slower with many. The lookups wait for the second-level cache, not for stores |
| Reserving all records of a part before copying any | Nothing |
| Packing each ID at an address that does not depend on the one before it | Nothing |
| Buckets of 96 KiB instead of 256 | The scatter lost more than the dictionary gained |
| Keeping each key's hash for the sort | Half of the sort's preparation, which adding a key then lost |

## Not built

| Option | Calculation |
|---|---|
| A stage that merges the keys of a node's tasks | At `regional-4b` it saves 0.86 keys per row, or 8.6 bytes and 125 ns. Decoding, interning and encoding every key once more costs about 60 ns, with two more barriers and 15 more bytes per row to spill. That leaves a tenth of ingest at best |
| One task per compute slot | 1.14 keys per row, but 1.2 GB a task, and a lost node's share could not be divided |
| Keyed spans where few IDs repeat | 20 bytes per row against 21.5, and `build` would hold text for every row |
| Another Snappy decoder | Snappy is 35% of what is left. Without a faster one, 2.5 times the speed of 7a19867 would leave about 70 ns per row for everything else. conda-forge still has no better build |
