# From matched half paths to segment blocks

## Problem

The collector, the account fetch and the segment writer took 32% of the CPU time of the eight heaviest starts of
`powerlaw-300m`, and over 60% of the three heaviest once their slices had become cheaper. Counting and digesting the
individual cycles was not the cost: the join of heads and tails was 0.7%. The cost follows the accounts of a block.
Every 40th block of those starts, per account:

| Cycles | Nodes | Groups | References | Half paths | Bytes |
|--:|--:|--:|--:|--:|--:|
| 3.2 | 0.91 | 0.12 | 1.9 | 1.4 | 5 for the ID, 3.1 for the records |

A block has about 50,000 accounts, and 83% of its nodes are used once.

## Method

The machine was shared (load average 50 to 160), its speed varied by a factor of 2 within minutes, and it has no
hardware counters. Versions that are compared therefore ran **at the same time on the same cores**. Times are CPU
time: either `perf` samples in the functions of this path, from a search in one process (G = 8, 70 MiB per worker),
or the fastest of seven replays of each stored block. Only figures in one table are comparable. Every run's digest was
equal.

## Roofline

An estimate per account, for a core that retires about 10 instructions per nanosecond:

| Step | Floor | Derivation | Before | Now |
|---|--:|---|--:|--:|
| Sort and merge the matches | 5 ns | 0.7 keys at 5 ns, and one pass | 11 | 9 |
| Copy the nodes | 6 ns | one overlapped cache miss and 30 instructions per node | 29 | 14 |
| Number the distinct vertices | 3 ns | one probe in the second-level cache | 5 | 6 |
| Fetch the IDs | 7 ns | one overlapped miss in memory, and three copies | 17 | 13 |
| Digest the IDs, expand and join | 9 ns | 1.9 edge digests and 2.4 paths at 15 instructions; 0.3 ns per cycle | 42 | 22 |
| Encode | 4 ns | 1.9 references at 15 instructions | 13 | 12 |
| Sum | 34 ns | | 119 | 77 |

The measured columns are the second start of `powerlaw-300m`, with 94M block accounts. What remains above the floor is
mispredicted ends of short loops and misses of the second-level cache, spread evenly.

## What each change gained

| Change | Second start of `powerlaw-300m` | `hub-50m`, two runs | Segment bytes |
|---|--:|--:|---|
| Before | 11.2 s | 24.0, 26.2 s | 755 MB; 1,113 MB |
| Packed paths, vector digests of IDs, bit-field records | 8.7 s | | 629 MB |
| No chunking pass for groups that fit; no branch in the range of an ID list | 8.2 s | 19.0, 19.3 s | 633 MB; 990 MB |
| Breadth-first copy, expansion by depth | 7.3 s | 12.6, 13.8 s | the same |

The slice search was rewritten between the second and third rows; it is not in these sums, but it changes the order of
the nodes in memory. The first step by parts, replaying blocks through the writer alone:

| Change | Heavy starts of `powerlaw-300m` | `powerlaw-30m` |
|---|--:|--:|
| Before | 57.6 ns per account | 63.3 |
| Packed paths and vector digests | 42.0 | 47.7 |
| Bit-field records (`segment-encoding.md`) | 40.4 | 45.5 |

- **Packed paths.** A half path was a chain of parent pointers, followed once to test it and once to copy it. It is now
  its edge sum and one word of account indexes, and a zero-field test finds a repeated vertex. The join pays three
  operations per account instead of one, and is no slower: the search of `Wiki-Vote.txt` fell from 0.84 and 0.90 to 0.51
  CPU seconds, with all changes.
- **Vector digests.** `to_chars` alone took 6 ns per ID, before a serial FNV-1a; one ID per lane takes 4 in all.
- **Breadth-first copy.** Two thirds of the recursive copy were single cache misses on predecessors. Copying chunks of
  128 references cut it from 2.56 to 1.8 s, but the first version lost all of that again: the enumerator had to sort the
  nodes by depth and missed the cache more (1.19 to 1.58 s), as did the encoder (1.09 to 1.31 s). A prefetch, and a loop
  of its own for depth 1, made it a gain.
- `std::ranges::minmax` compares elements in pairs, with a branch: 1 to 2 ns per account and call.

## Block size

Larger blocks share more accounts and nodes. The second start again, with the size limit scaled:

| Block size | CPU seconds | Segment | Account fetch | Account queries |
|---|--:|--:|--:|--:|
| 1/4 | 8.9 | 787 MB | 902 MB | 78,449 |
| 1 (380,000 units) | 7.9 | 633 MB | 660 MB | 14,532 |
| 2 | 7.9 | 547 MB | 542 MB | 6,160 |
| 4 | 8.2 | 473 MB | 438 MB | 2,730 |

The target is now twice the old one at G = 8. A block may still take only a sixth of a worker's memory, so workers of
70 MiB gain nothing: **the account fetch of `powerlaw-300m` at 512 MiB is unchanged**, at 8 bytes per account.

## What failed, or was not built

- **Wrong guess:** that the depth-first expansion waited for memory. Prefetching its references changed nothing (51.8
  against 51.3 ns); the samples followed mispredicted branches.
- A four-stage prefetch ahead of the recursive copy moved the time instead of saving it: 9.44 against 9.36 s.
- Delta-coded keys would save about 1.5 of the fetch's 8 bytes, but need a sort of about 5 ns per account, which is what
  those bytes cost at 5 ns each. Not built.
- A cache of IDs across the blocks of a task would save at most what a block of the task's size saves in the fetch, for
  memory that a larger block uses better, since that also shrinks the segment. Not built.
- Records stored layer by layer would let the encoder and the decoder run without branches. The estimate is 8 ns per
  account, but small starts would need wider indexes. Built later; see below.

## Second design: columns

After the search was rewritten around one kernel, this path took over half of the CPU time of the heavy starts. Its loops
ran per entry or per pairing, over lists of one or two elements. (The tables above say node and group for entry and
pairing.) The goal was 2 to 3 times the speed.

A `CycleGraph` is now one column per side and depth, with a flag on the last reference of each list, and block format 3
stores those columns. The builder already numbers entries in the order of their first references, so the encoder needs no
traversal and no renumbering: a new index is the running maximum plus one. Pairings without a cycle, which the recursive
encoder skipped for free, take a separate pass, and only if they are more than one in 64.

Times are thread CPU seconds inside `add_graph` and `flush_block`, in one process with G = 8 and 62 MiB per worker.
The variants of a table ran at the same time, once unless stated, pinned to one core, at a load average of about 100. Sharing a core
evicts the second-level cache, so an account cost about 1.5 times what it did in unpinned runs. All digests were equal.

| Fifth start of `powerlaw-300m` | Seconds | Block accounts | ns per account | Segment | Account fetch |
|---|--:|--:|--:|--:|--:|
| Before | 2.18 | 10.9M | 200 | 73.3 MB | 73.9 MB |
| Columns, numbering without probing, and blocks twice as large in the same memory | 1.69 | 9.5M | 177 | 67.4 | 64.5 |
| Depths in the pairing, only predecessors through the stack, a loop for single paths, a vector encoder | 1.29 | 9.5M | 135 | 67.2 | 64.5 |
| Prefetch at a fixed distance, a short loop for the digests' misses | 1.17 | 9.5M | 123 | 67.2 | 64.5 |

The changes within a row were not timed apart. A last change replaced the short loop with prefetches at a fixed distance.
Three runs of the same start, in seconds:

| | Writing | Verifying | Listing, without text |
|---|---|---|---|
| Before | 1.89, 1.95, 1.99 | 0.87, 0.82, 0.94 | 1.20, 1.65, 1.33 |
| The last row above | 0.95, 0.94, 1.01 | 0.49, 0.60, 0.48 | 1.10, 1.11, 1.17 |
| Now | 0.91, 0.84, 0.96 | 0.43, 0.46, 0.44 | 1.04, 1.10, 1.08 |

Writing is 2.1 to 2.3 times as fast. The next table is of the last row above.

| Other inputs, before / after | Writing | Segment, MB | Verifying | Listing |
|---|---|---|---|---|
| 10M edges with IBAN IDs, starts 0 to 39 | 0.42 / 0.25 | 33.8 / 29.8 | 0.110 / 0.079 | 0.174 / 0.116 |
| The same, starts from 1,000 | 0.117 / 0.113 | 9.75 / 9.83 | 0.036 / 0.021 | 0.040 / 0.036 |
| 3M edges, 10% reciprocal, starts 10 to 29 | 0.34 / 0.18 | 9.9 / 9.2 | 0.209 / 0.075 | 0.54 / 0.38 |
| The same, starts from 3,000 | 0.055 / 0.063 | 0.72 / 0.76 | 0.010 / 0.007 | 0.015 / 0.010 |
| `Wiki-Vote.txt`, G = 1, k = 5 | 0.114 / 0.078 | 3.21 / 3.16 | 0.110 / 0.075 | 0.65 / 0.63 |
| The same, k = 6 | 0.59 / 0.48 | 9.19 / 9.09 | | |

Light starts gain nothing in writing and lose a few bytes: their blocks have about 1,000 accounts, and each pairing
stores its start index. Since this table, sides of depth 0 are no longer stored, which brought the 0.76 MB back to 0.72.

### What failed

- **A burst of prefetches did not work.** A loop that prefetched the entries of 1,024 references left 70% of the copy's
  samples on the load of those entries. The same prefetches, 32 references ahead within the numbering loop, removed most
  of them. The same change in `read_accounts` gained nothing in the profile; prefetching in its
  first loop, and in the merge of the answers, gained no more than the noise. Both were reverted.
- **Copying 32 bytes of every list** removes a mispredicted branch, but for an only predecessor it read past the entry
  into a cache line that was not prefetched: two thirds of the samples of the copy.
- The first vector encoder was no faster than the scalar one. It stored two bytes of a mask and loaded eight, which
  defeats store forwarding.
- **Wrong guess:** that the host disables speculative store bypass, which would serialize branch-free compaction. A loop
  took 1.48 ns per iteration with dependent store addresses and 1.65 without.

### What remains

Shares of this path's samples, before the last change:
expansion 26%, account fetch and account lists 26%, builder 16%, numbering 10%, encoding 7%,
digests 6%, join 6%. Cache misses lead the first four: a block of 93,000 accounts takes 10 MB, and the second-level cache
has 1 MB. Sorted account keys were again not built.

## Third design: blocks from sorted edges

The goal was a quarter of the CPU time. **It is 0.51 to 0.58 of it.**

A surviving edge was sorted up to four times as a 64-bit key, linked into a graph of walks, and copied from there into a
block; each part of a slice was pruned again. Now a slice's lists are radix-sorted once, a block's columns are gathered
from them, and one mechanism, dividing a slice, keeps every limit. The block format is unchanged.

CPU seconds from `perf`, in one process with G = 8 and AVX2 only. a57970d and the new code ran at the same time, once, on
a machine with a load average of 60. All digests were equal. Workers have 62 MiB, or 100 MiB for `hub-50m`.

| Step | Floor | `powerlaw-300m`, ranks 0 to 4,095 | `hub-50m`, rank 0 | `explosive-300m`, ranks 1 to 63 |
|---|--:|---|---|---|
| Sort | 1.5 | 15.0, now 3.2 | 8.2, 1.3 | 26.3, 5.2 |
| Pair, look up predecessors, count walks | 2.5 | 12.9, 5.3 | 6.2, 2.4 | 20.8, 10.8 |
| Number the vertices; now also the entries | 2.5 | 2.8, 5.0 | 1.5, 2.3 | 4.4, 9.0 |
| Fetch the accounts | 2.9 | 8.1, 4.1 | 2.9, 1.7 | 13.5, 6.4 |
| Digest the accounts | 2.9 | 4.8, 3.4 | 2.2, 1.5 | 7.7, 5.2 |
| Extend the paths | 3.5 | 6.0, 6.0 | 2.8, 2.4 | 10.6, 10.2 |
| Join | 1.6 | 3.1, 2.1 | 1.1, 0.8 | 5.1, 3.5 |
| Encode | 0.8 | 1.8, 1.5 | 0.8, 0.6 | 2.9, 2.4 |
| Sum | 18 | 54.4, 30.6 | 25.7, 13.1 | 91.2, 52.7 |
| Segment, MB | | 2,007, 1,954 | 886, 896 | 3,253, 3,179 |
| Account fetch, MB | | 1,969, 1,900 | 883, 867 | 3,080, 2,986 |

The floors are estimates for `powerlaw-300m`, for a thread that retires 6 instructions per nanosecond and gets a random
cache line in 6 ns. Its 2.2e8 meeting edges become about 2.9e8 block accounts and 5.3e8 references. An account needs
one cache line and 80 instructions to fetch and digest, a reference about 40 to extend, a numbered element 20, a
predecessor list two lines, and each of 1.18e9 pairs 8 instructions. **So a quarter, 14 s, is below the floor for blocks of this
size.** A block repeats the inner entries and their accounts: 1.8 accounts per meeting edge for the second start vertex,
against an estimated 0.6 if its whole slice were one block, which would take 120 MB.

### Single changes

Samples in the functions concerned; the two figures of a row are comparable, different rows are not.

| Change | Without | With | Kept |
|---|--:|--:|---|
| Prefetch the source paths | 1,278 | 781 | yes |
| Prefetch the directory of the inner edges | 388 | 268 | yes |
| Interleave the digests of two integers | 220 | 190 | yes |
| Free each step's memory, for blocks 1.4 times as large: all steps; segment MB | 23,000; 1,479 | 22,200; 1,417 | yes |
| Encode two explicit indexes at a time, and none of width 0; timed with the row above | 1,204 | 1,044 | yes |
| Twice the memory for a block, at no cost to the layers: all steps; segment MB | 1,890; 105 | 1,400; 87 | up to 32 MiB |
| A quarter or a third of a worker's memory for a block, instead of a sixth: whole search, seconds | 40.2 | 41.1, 40.2 | no |
| Extension in chunks with a vector digest, copying 1, 2, 4 or 8 paths at a time | 2,900 | 2,900 | no |
| Numbering in buckets of eight, probed as a vector, against linear probing | 717 | 783 | no |
| Numbering in passes with the rest of the hash in the slot, against linear probing | 717 | 689 | yes |

- **Wrong guess:** that small blocks would win through the cache. Halving a block costs a fifth more, because the number
  of accounts and references counts for more than where they are.
- **Wrong guess:** that the old numbering in passes was slow. Nine hash tables, replayed in turn, took 5 to 11 ns per element,
  and the passes were the fastest or nearly so.
- Copying a whole list and filtering it again if any path repeats the new vertex made `shared_hubs` 3.5 times as slow,
  since every list there has one such path. The test now covers eight paths.
- FNV-1a of the digits as a dot product in 16-bit lanes would take 67 instructions per account against 64. Not built.
- A format whose blocks share the layers of depth 1 and 2 would save an estimated quarter of the time and a fifth of the
  bytes, but a block would no longer decode by itself. Not built.

### Reading

`powerlaw-30m` on 8 nodes, three alternating runs at a load average of 100. CPU seconds of the nodes and the client:

| Command | c945caa | Now |
|---|---|---|
| `verify` | 4.9, 5.5, 5.0 | 2.9, 2.9, 2.9 |
| `cycles` | 12.7, 12.2, 11.2 | 12.6, 11.3, 11.8 |
| `cycles --account`, 47 cycles | 0.46, 0.61, 0.57 | 0.47, 0.43, 0.38 |
| `cycles --account`, 44,963 cycles | 3.7, 4.1, 3.6 | 1.3, 1.4, 1.3 |
| `export` | 20.4, 16.3, 17.8 | 20.0, 16.8, 19.4 |

`--account` used to expand every block that has the account. It now drops the pairings without a walk through it first.

## One account fetch for several blocks

Each block costs a round of account queries to every partition. With 64 partitions and communities, those were a fifth of the packets of `join`, at about 300 bytes each.
A block's memory is capped at 32 MiB, but a sixth of a worker's memory is set aside for it. `BlockBuilder` now queues full blocks in the rest, and the writer resolves them in one call.
A worker of under 192 MiB has no such rest. Taking it from the layers was not tried: by calculation, the further rounds for rows cost as many packets as it saves.

## Other allocators

| Tried on `powerlaw-300m`, 32 nodes of 512 MiB | Outcome |
|---|---|
| Linking conda-forge's mimalloc 3.2 | It exports no `malloc`, so nothing changes. An earlier gain of 226 to 216 core-seconds from doing so was noise |
| Forwarding `malloc` and its relatives to it | Peak RSS 797 MiB instead of 410, twice the page faults, and the allocator's share of the CPU time 2.9% instead of 2.6%. One run, default settings |

The search of `regional-330m` spends 2.4% of its CPU time in the allocator, 1.1% in the copies of `realloc`, and 1.4% in page faults. The kernel's other time, 15%, is mostly in sockets.
A vector digest of integer IDs needs AVX-512, which this machine does not offer; the scalar one takes 0.9% of the search.

With 64 partitions the allocator takes 10.5% of the search. A cache of freed arrays of up to 32 KiB for each worker, in 73 size classes and a sixty-fourth of its memory, left it at 9.1% and added 1.7% of its own, and was not kept.
The callers are many, and a batch probably keeps far more small arrays alive than such a cache holds. Fewer and larger arrays per round would help; page faults were 0.7% there.

## The repeated work of reversed slices

Of the 30 CPU seconds for rank 1 of `powerlaw-300m`, building and writing blocks took 14, sorting 1.5, reading the opposite rows 5, and the work that each part repeats about 4.3: bitmaps 1.9, and scans of the inner layers 2.4.
A slice has only one or two parts, so an index of the inner layers for each task would cost what it saves; it would have to outlive the task. Not built.
Rows of a local partition were tested against the bitmap twice, for 0.5 s, and now are tested once.
