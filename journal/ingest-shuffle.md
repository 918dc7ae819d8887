# Ingest: two shuffles, and where the time goes

This is the ingest of version 0.1.0. [ingest-tasks.md](ingest-tasks.md) keeps its two shuffles and replaces the rest.

## Problem

Every transfer names two accounts that usually belong to two different workers, and the reader is a third. The
target was under 60 core-seconds for `powerlaw-300m` (304M rows, 16.7M accounts, 12-digit IDs), or 200 ns a row,
with few bytes on the wire, because a byte costs 9 ns of CPU on the target machines.

All figures come from a driver that runs the workers as threads of one process and discards the blobs, on a 32-core
AMD EPYC shared with other builds (load average 6 to 105). They are CPU seconds; wall time was not meaningful.

## Options

Only the first was built. The bytes of the others are arithmetic.

| Design | Bytes a row, 12-digit IDs | 22-byte IDs | Drawback |
|---|--:|--:|---|
| **To the source's owner, then on to the target's owner** | 18 | 72 | queues every target ID once |
| The same with varints and whole vertices | 21 | 72 | |
| Each ID to its owner, the source index back to the reader, then to the target's owner | 17 | 53 | three messages that match by position, so per-sender queues that must all spill in order |
| A dictionary at each reader, so that an ID travels once per reader | about 12 | | the dictionary approaches the whole graph's |

Measured on 32 workers, where 1/32 of the traffic is local: 17.4 bytes a row.

Integers use a token whose width only grows and is state of the stream, so 40-bit IDs take 5
bytes with no per-record tag. The second shuffle sends the source's local index, not its vertex, because the
receiver knows the sender: 3 bytes up to 16.7M accounts a worker, and 2 bytes up to 65,536.

The second shuffle starts only after the first has ended. That costs a queue of 9 bytes a row, and buys a numbering
of the sources that is independent of timing. Accounts without an out-edge stay in arrival order: renumbering them
would reorder the sorted runs that are already spilled, and they can be on no cycle.

## Steps

| Change | Measured |
|---|---|
| First version | 300m, 32 workers: 72 s user + **205 s system** |
| Queue batches of 6 MiB, each its own mapping, in place of 64 KiB batches and `malloc_trim`; source index lookups in a loop of their own; eight digits at a time | 300m: 39 to 44 s user + 4 to 11 s system. 30m on 3 workers: 5.0 + 1.6 and 4.8 + 0.8 before, 4.5 + 0.6 and 4.6 + 0.6 after |
| Text IDs compared inline, by words | lookups on 30M IBAN rows: 5,200 and 6,000 profile samples before, 4,000 and 3,900 after (2,000 a second) |
| Parquet column buffer from 1 MiB to 32 KiB, so that pages bypass it | IBAN Parquet: 11.7, 12.6, 14.3 s user before; 11.0, 11.9, 14.2 after. Integers unchanged |

The three changes of the second row were not timed separately. The profile attributes 68% of the first version to
`madvise` and 5% to the one index lookup.

Wrong guesses:

- **`malloc_trim` as a cheap way to hand the queue's memory to the sorter.** It walks every arena and advises every
  free chunk again, so with 32 workers in a process it became a storm of TLB shootdowns. With 4 workers it cost
  about 1 s and looked harmless.
- **That out-of-order execution would hide `source_indices[index]`** inside the send loop. It was 88% of that loop.
- **That a rolling prefetch pipeline would beat passes over 256 accounts.** Distances of 24 and 64 were within the
  noise of the passes, and 8 was 20% slower. The passes stayed because they are simpler.

## Result

`powerlaw-300m`:

| Workers | Budget | User + system | Peak RSS a worker | Spilled |
|--:|--:|---|--:|--:|
| 32 | 400 MiB | 38.8 + 9.1, 44.2 + 10.5 | 116 MiB | 0 |
| 32 | 170 MiB | 41.4 + 3.8, 39.2 + 5.3 | 113 MiB | 115 MiB |
| 32 | 100 MiB | 38.6 + 4.5 | 83 MiB | 2.0 GiB |
| 3 | 3,300 MiB | 40.7 + 8.5 | 1,100 MiB | 0 |

Peak RSS is the process's divided by the workers, so it is a mean; the hub's owner holds 4M rows more. Spill files
stayed in the page cache.

The profile for integer CSV: dictionary 19%, Arrow's parser 18% and its column visits 7%, digits and row checks 11%,
encoding and decoding 18%, sort 8%, zeroing fresh pages 4%.

30M rows on 3 workers, user seconds, three runs:

| IDs | CSV | Parquet (DuckDB, Snappy) |
|---|---|---|
| integer | 4.8, 5.2, 7.0 | 4.6, 5.0, 6.8 |
| IBAN, 22 bytes | 7.9, 8.4, 10.6 | 11.0, 11.9, 14.2 |

## Passes that overlap the disk

The disks were idle until the second shuffle had ended, and then the cores waited for 2.1 GB of shards. Local indices are
already ordered by hash, so the queue is now split by the target's hash into up to four passes, and each pass is sorted and
written while the next is shuffled. Edges into accounts without an out-edge have no such order, and wait in a second sorter.
Queue batches are also moved instead of copied.

`powerlaw-300m` on 32 local nodes, adjacent single runs at a load average above 60: ingest took 2.88 s before and 2.08 s
after, with 30.1 user seconds in both. System time fell from 37.5 to 14.6 s, but it varies that much between equal runs,
so the gain is not established to better than that noise.

Rejected on paper: laying out the dictionary by the same hash bits, so that a pass stays in the cache. A pass would then
insert all its new accounts into a quarter of the table, and linear probing would collapse on a graph with many sinks.

## Left

- Text IDs take 1.5 to 1.7 times the user time of integers in this phase, and four times the bytes. The three-message
  design would remove a quarter of those bytes and the queue of IDs.
- Parquet with text IDs is slower than uncompressed CSV in memory; Snappy alone is 24% of its profile.
- A hub's rows all pass through its owner: about 4M x 18 bytes, or 0.7 s by arithmetic on the target machines,
  however many workers there are.
- `kRowsPerPeer`, which sets the worker count, is an estimate (0.5 us a row, 2 ms a peer) and is not yet fitted on
  separate machines.
