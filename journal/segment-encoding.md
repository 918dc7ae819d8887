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
