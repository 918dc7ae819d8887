# Segment encoding

## Problem

`powerlaw-300m` has 1.18e9 cycles. As rows of 12-digit IDs in five bytes each they take 35 GB per copy; two copies
must fit 20 GB, and every byte is also sent once and synced twice. A segment has to decode on its own.

## Options

| Encoding | Bytes per cycle |
|---|---|
| Rows | 30 (computed) |
| Half paths per meeting vertex, as tries | about 2.8 (estimated from 4.3e8 half paths) |
| **The unblocked nodes themselves: each lists its predecessors once** | 2.63 measured; 0.01 on `Wiki-Vote.txt`, 1.9 on `hub-50m` |

The last is the trie with equal subtrees merged, and is what the blocking pass already has, so the writer copies
nodes instead of walking paths. Writer and readers expand it with the same code, and the totals come from that
expansion. Groups that turn out to hold no simple cycle are not stored.

Most bytes are account IDs that a block uses once. A sorted, delta-coded dictionary would need a reference for each
use, 24 + 17 bits against 40 for an ID in first-use order, so the dictionary is unsorted.

Counting pairs with Highway vectors takes under 1% of the profile on power-law graphs. `Wiki-Vote.txt`, with 1.39e9
cycles, takes 1.3 CPU seconds in all.

## Cycles from travelling paths

Paths close in arbitrary order. Stored at the owner of the last vertex, the cycles of one meeting vertex would be
spread over the cell and share almost nothing (estimate: over 10 bytes per cycle). So the closing hop returns each
cycle to its start's worker, which interns heads and tails and stores their product. It then checks that the product
has exactly as many cycles as came back.

## Version 2: bit fields

The records were 38% of the bytes of the heavy starts of `powerlaw-300m`, and 46% of `powerlaw-30m`. Version 1 spent a
byte on every new node, and two or three on a reference, because it numbered all nodes of a start together. The decoder
knows a reference's direction and depth, so version 2 numbers each layer by itself, and a new node takes three bits.

| Graph | Version 1 | Version 2 |
|---|--:|--:|
| `powerlaw-300m`, whole job | 2.81 GB | 2.22 GB, 1.87 bytes per cycle |
| `powerlaw-30m`, every 32nd block | 4.65 bytes per cycle | 3.59 |
| `hub-50m` | 1,113 MB | 990 MB |
| `Wiki-Vote.txt` | 13.9 MB | 9.3 MB |

Only the `powerlaw-30m` row encodes the same blocks twice; the others include the changes to the search of the same
period. Writing became 4% faster, and decoding 1.4 to 2.1 ns per cycle slower (10% of `verify`). Three quarters of a
segment are now random 40-bit IDs, which only larger blocks reduce (`output-path.md`). The decoder of version 1 stays,
and the fuzzer feeds both: 730,000 inputs in two minutes, no finding.

## Version 5: packed text IDs

On `regional-13m` a cycle took 4 bytes with integer IDs, but 13 with IBANs, 20 with UUIDs and 33 with 64 hexadecimal digits. The goal was 8 for all of them.
**IBANs meet it; UUIDs and 64 digits do not.**

The first idea was one account table per segment. Counting the distinct accounts of stored segments ruled that out:

| Accounts, in millions | In blocks | In tables of 262,144 | In tables of 1,048,576 | In one table per segment | Distinct |
|---|--:|--:|--:|--:|--:|
| `regional-13m`, 6 nodes, 6.9M cycles | 3.45 | 3.45 | 3.45 | 3.45 | 0.91 |
| `powerlaw-300m`, 32 nodes, every third segment | 98 | 83 | 62 | 60 | 12 |

**Wrong guess:** that the blocks of a segment repeat each other's accounts. Only those of the three heaviest start vertices do, and every segment of `regional-13m` is a single block.
Even there a table saves little: a reference to it costs 20 bits where an integer costs 40, and writer and reader would each need 16 to 40 MB for it.

| Option | Bytes per cycle with 64 digits | Verdict |
|---|--:|---|
| One table per segment | 33, or 17 if packed | No gain on this graph |
| One packed table per job, and ranks in the blocks | 7.1 with exactly the accounts on cycles; 8.8 with all ranked ones (calculated) | Not built; see below |
| zstd on the list | At least 17 (calculated) | Not built: it spends bits on constant characters, and the fixed records below need no entropy coder |
| **Group by length, store common characters once and digits in four bits** | 17.1 | Chosen |

Only a table for the whole job reaches 8 bytes, since the distinct IDs alone take 4.2. At the full size it has 70 GB on 400 machines, so a reader would ask nearly every machine for each block:
800 packets, or 100 ms of CPU time at 130 microseconds each, against about 20 ms to list the block. A segment would also be unreadable whenever any part of the table is unreachable,
and a downloaded segment would no longer decode by itself. That breaks "streaming and export are no slower" and weakens the promise on partial results, so the size target is missed instead.

| Bytes per cycle, `regional-13m` | IBAN | UUID | 64 digits |
|---|--:|--:|--:|
| Version 3 | 12.6 | 19.7 | 33.4 |
| Version 5 | 6.5 | 9.5 | 17.1 |

Answers to account queries use the same list, which halves them too. Readers digested every ID even to list cycles, at one dependent multiplication per character; they no longer do,
and the writer interleaves four IDs.

Reading became cheaper. CPU seconds of three nodes and the client for 4.3M cycles with IDs of 64 digits, both programs at the same time on a busy machine; this sparser graph takes 52 bytes per cycle before and 27 after:

| | `verify` | `cycles` | `export` |
|---|---|---|---|
| Version 3 | 0.89, 0.77, 0.85 | 3.05, 2.69, 2.65 | 2.82, 2.75, 3.14 |
| Version 5 | 0.68, 0.61, 0.68 | 2.18, 2.08, 2.00 | 2.52, 2.60, 2.74 |
