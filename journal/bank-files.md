# Ingest of a bank's files

## Problem

The benchmarks were CSV files with 12-digit integers and distinct edges. A bank has Parquet with IBANs or hashed IDs, and each pair of accounts
several times. `suite_generate_bank` writes `regional-13m` in that form: 68M rows with five columns, shuffled over all files, 3 to 10 rows per edge.
On it 7a19867 took about ten times as long as on the CSV, and sent the text of 1.4 IDs per row. The aims were 2.5 times the speed and half the bytes.

Unless stated, the figures are CPU time from `perf` on 6 local nodes of 512 MiB, on a 32-vCPU AMD EPYC at a load average near 100. There the same code
takes from one to three times as long as on an idle machine, and a random cache line costs 13 to 17 ns even with prefetching.

| IBANs, before | ns per row |
|---|--:|
| Snappy | 150 |
| Arrow's string arrays | 90 |
| The check of the columns' forms | 125 |
| Row filter, packing and shard hash | 80 |
| Sorting, numbering and building with text keys | 90 |
| Page faults | 65 |

## What must be sent

A hash alone could merge two accounts, so every ID must be compared in full somewhere. A task therefore sends each of its *distinct* IDs at least once.
Removing repeated *pairs* first, which was my first thought, gains little: after a shuffle, a task with a twelfth of the rows has only 18% repeats (calculated).

| Option | Texts per row in a task of 1.4M; 5.7M rows (calculated) | Verdict |
|---|---|---|
| Distinct sources, and every target, as before | 1.46; 1.2 | Stays for integers and time-ordered jobs |
| The same, with back-references for targets | 0.92; 0.41 | Not built. `build` would still hold text for each row |
| **One dictionary for both ends, and both numbers looked up** | 0.69; 0.23 | Chosen: lookup spans |
| Parquet's own dictionaries | | Not built. Writers give up at 1 MiB, about 40,000 IBANs, within which a shuffled file repeats few IDs. Dictionary pages are read as views, without a copy |

The kind of span is a task's own choice, so `number` and `build` accept both at once. `number` cannot give a sink its final index, because `build` may learn further
sinks from keyed spans. It returns a provisional one, which `build` maps to an index of its bucket's dictionary. The shards are byte for byte those of keyed spans.

## Each change

| Change | Effect |
|---|---|
| Strings as views of Parquet's pages | 90 to 20 ns per row. Batches keep their 4,096 rows, because two checks judge a batch as a whole; the values before a page boundary are copied |
| Forms by SSE masks, with counters in registers | 125 to 34 ns per row |
| First dictionary: 8-byte slots with linear probing, entries with an index and a source flag, prefetched in bursts of 64 | **Slower than no dictionary**: 156 ns per row. A lookup touched over three lines, and dirtied one |
| Buckets of eight 4-byte slots, entries at a fixed stride, flags in a bitmap, and a rolling prefetch inside the comparing loop | About 80 ns per row, scaled by Snappy's time in the same run. In a separate loop, bursts cost 25 ns a line and a rolling prefetch 16 |
| 12 read tasks instead of 48 | The whole job's bytes 1,116 to 772 MB, from 1,669 before. Tasks with text IDs now have a row for each 16 bytes of their memory |
| Hexadecimal packing | A UUID 17 bytes instead of about 29, a hash 33 instead of 52. It changes the order of a shard's accounts, so a job stores its key format |
| Shards from sampled rows | 24 shards instead of 108. The listing samples, and not a stage, so that the read tasks and the memory advice can use the estimate too |

## Results

Single runs on the busy machine, all exact. The bytes do not depend on the load; the CPU seconds do, and are those of the whole job. The hexadecimal jobs have k = 6, the others k = 2.

| IDs, on 6 nodes of 512 MiB | Ingest sent, MB: 7a19867 | Now | Spilled: 7a19867 | Now | CPU seconds: 7a19867 | Now | DuckDB |
|---|--:|--:|--:|--:|--:|--:|--:|
| IBAN | 1,264 | 440 | 0 | 0 | 38 | 30 | 40 |
| UUID | 3,121 | 591 | 2,184 | 0 | 67 | 40 | 63 |
| 64 hexadecimal digits | 5,405 | 1,730 | 5,010 | 712 | 101 | 59 | |

**The bytes meet their aim, and the speed does not.** On nodes of 160 MiB a span has few repeats: the whole job with IBANs sends 1,557 MB instead of 1,779 and spills as much as
before, and that with UUIDs 2,091 instead of 3,835. There the shards fall from 690 to 156, and the partition phase from 4.1 to 1.1 s.

**With few repeats in a task, IBANs gain nothing.** Every 30th file of `regional-330m` in the bank form has 54M distinct edges among up to 18M accounts. On 6 nodes of 1 GiB, ingest sent 1,844 MB
instead of 1,893, and the job took 74 CPU seconds instead of 71. A shuffled night at the full size resembles this case. Keyed spans with the new reader would probably be faster there.

Of the time that is left with IBANs, Snappy has 22%, the dictionary 13%, page faults 8% and the sort in `translate` 5%. The dictionary is at the limit of this
machine's random accesses, and repeating each prefetch gained nothing. Dividing it into parts that fit the cache, with a buffer of keys before them, was not tried.

## Snappy

It is now the largest item: a quarter to a third of the time for IBANs and UUIDs. The packaged library makes three indirect calls and one to `memmove` for each element.
[An own decoder](ingest-tasks.md) took a third of its time, and was removed. No build on conda-forge that Arrow accepts is better, and building
it from source would need a download outside the pinned environment. Files with zstd or without compression do not pay this.

## Row groups

A row group is skipped if the statistics of a timestamp, date or integer column exclude it and show no null. Text times are not ordered, because their zones may differ.
The skipped rows count as filtered, and their range still feeds the check for a bound in another unit. Read tasks are planned without the filter, so after a narrow
one few of them have work.

Timestamps were cast to text and parsed again for the filter. Comparing them as integers took a job over a third of the rows from 15.4 to 12.1 user seconds.
A batch of skipped rows at first did not pass the readers for directory columns, and two delivery checks took its file as empty.

## Memory of the SCC phase

The phase reserved the order refinement's 66 bytes for every account, because that step began with a row for each. It now begins with the vertices that have an in-edge
after the core's contraction, at the cost of one more remote read per remaining edge. The minimum is that of the core: 4 bytes per edge and 46 per account, instead of 5 and 76.

Labeling held all IDs, and sent that of every account that was alone in its component to its own worker and back. One more small round now tells which accounts
share a component. Only those send a candidate, and the IDs of one shard at a time are in memory, which are therefore decoded twice.

By calculation, the phase's minimum for `regional-330m` with IBANs falls from 3.0 to 2.2 GB. The cluster's least memory falls by only about a tenth, because the search
plans with 3.3 GB for that graph. No refusal was moved earlier: the distinct edges are unknown until `build` has ended, and the SCC phase checks its memory at once.

## Plain CSV

`powerlaw-300m` on 32 nodes took 129 ns per edge in `read`, 30 in `number`, 16 in `translate`, 92 in `build` and 67 in the SCC phase. The largest item was the first touch
of memory, 78 ns, which a later phase would pay if ingest did not. Input checks took 5: a pass over the sample rows for the last row of every block, which a test
for a label now precedes, and a scalar minimum of the integers, now a vector test that they have the digits of the first.

This machine's loads [wait for earlier store addresses](store-bypass.md), so I split each scatter into a loop that computes the addresses and one that stores. The table has
milliseconds for `powerlaw-30m`, in three pairs of runs side by side. **The aim of 1.6 times is out of reach of such changes.**

| Loop | Before | After | Kept |
|---|---|---|---|
| The two counting sorts of `build` | 239, 231, 239 | 132, 134, 162 | yes |
| `translate` | 92, 96, 95 | 53, 58, 64 | yes |
| Sorting a run in `read` | 507, 743, 584 | 501, 598, 623 | no |
| Storing rows by shard | 136, 167, 146 | 174, 176, 204 | no |
| Storing keys by bucket | 198, 182, 177 | 298, 328, 315 | no |
| Expanding a frontier in the SCC phase | 143, 131, 134 | 162, 217, 187 | no |

## On separate machines

`regional-4b` as CSV on 131 machines of 2 cores, at 1ce307a: ingest took 11.2, 9.6 and 11.9 s, and 7a19867 took 12.6 in one run. **The SCC phase became slower**: 5.9, 4.4 and 4.9 s against 3.5,
with 16.5 to 17 GB against 15 and about the same CPU time. The cause is not isolated. The candidates are the third copy of the tables, shards that move away from slow nodes,
the labeling's extra round, and its second read of the IDs, which waits for the network if the shard is remote.

## Memory of the search

With 64-digit IDs, nodes of 160 MiB reached 164 MiB as the search began. The first guesses were the unsynced segments and the copies of the IDs in a block. Sampling the resident
size every 3 ms showed instead that the peak lasts only while a partition loads, at 140 to 150 MiB against 130 afterwards. There were two causes, both memory that the heap keeps and a mapping cannot use:

- Each piece's IDs were read into a list of their own and then concatenated. A unit test with long IDs grew by 2.3 times their size. They are now copied frame by frame to their final indices.
- The partition phase's freed memory had not always been released. Loading now asks for that if the node nears its limit.

With the first fix alone the peak of the search was 144 MiB in one run, and with both 127, 138 and 133.

The least cluster memory of `regional-330m` with IBANs stays that of the search, 3.33 GB: 2.62 for two 4-byte ranks per edge, and 0.72 for the accounts. **It cannot fall by a third in this layout.**
Packed IDs without their 8-byte keys would save 0.37 GB, and ranks of 25 bits another 0.57, which together is 28% (calculated). The second would slow the search's innermost loop, and save only 3% at the full size.
Neither was built.
