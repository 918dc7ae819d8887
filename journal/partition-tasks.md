# Partitioning as tasks: links, bit fields and smaller pieces

## Problem

The phase of `partition-data-flow.md` was one all-or-nothing attempt on a group of workers, and rounded every vertex up to whole bytes.
It had to become deterministic tasks that can also carry rounds of clustering (`community-placement.md`).

## Design

Both shards of an edge keep their own end of it, in the same order. After that a rank or a label travels in either direction without
an address, and one pair of functions serves ranking and clustering. With the first release's order, the pieces have the same checksums
as those of the old code, which a test pins.

| Step, `powerlaw-300m` in 128 shards | Bytes per edge, calculated | Floor | Why the floor is not reached |
|---|--:|--:|---|
| Source to its shard | 2.1 | 0.6 | Needs each block sorted by source, and a permutation back |
| Rank in reply | 3.0 | 2.3 | The same sort would remove repeated sources |
| In-edge to its piece | 2.8 | 2.3 | A group has the width of its largest distance |
| Out-edge to its piece | 3.5 | 3.1 | The same |
| Accounts and degrees | 0.6 | 0.3 | Varints |
| Second copy of the piece | 5.8 | 5.0 | As for the in-edges |

Sorting by source was not built: an estimated 7 ns an edge for 2 bytes, a loss on one machine and a gain of a tenth on slow links. Nor
were Rice codes, at an estimated 0.5 bytes an edge for a scalar decoder on every replica.

An edge is scattered five times, counted once, looked up once and sorted twice. A scatter in the cache measured 1.9 ns and a count 1.1,
so the floor is about 15 ns. User time per edge on a graph of 60M edges, in one process at a load average of 130 on 32 cores, was 12.7 ns in
`request`, 4.9 in `accept`, 3.2 in `filter`, 2.4 in `translate`, 25 in `send` and 20 in `build`.

| Tried | Result |
|---|---|
| Scalar bit fields, eight at a time | `accept` 6.8 ns and `translate` 3.5; vectors of four gave the figures above |
| Sorting short rows by counting larger neighbors, instead of VQSort | Not separable from the noise: `send` and `build` had taken 23 and 14 ns |
| Streaming the shard in `request` instead of loading it | 12.7 ns against 12.8; system time 2.6 against 10.2 |
| Guess: scatters are slow because loads wait for earlier stores | Wrong. Loading ahead gave 2.1 ns against 1.9 |

## Where the time is

In one profile of 32 local nodes, 21 core-seconds were user time, 19 were `write`, and 9.5 were faults of huge pages. Nearly all of the
last two is the kernel zeroing fresh pages. So a stored byte costs more than decoding it, and pieces got version 2: 5.3 instead of 7.2
bytes an edge on `regional-13m`, and 4.4 instead of 5.0 GB for loading `powerlaw-300m`, whose ranks already filled three bytes.

Three alternating runs on `powerlaw-300m` at G = 8 and k = 2, on 32 nodes with one shared disk, at a load average of 250 to 400:

| | Partition phase, s | Its bytes, GB | Ingest, SCC and partition, CPU s |
|---|---|---|---|
| Version 0.1.0 | 5.7, 5.5, 4.6 | 6.14 | 119, 110, 101 |
| Tasks | 4.4, 4.7, 4.7 | 5.70, 5.65, 5.72 | 117, 105, 103 |

The aim was half the time, and it was missed. `build`, which waits for the disk, took 2.6 of the 4.4 s, and the two rounds that found no
communities 0.16 s. The bytes exceed the calculated 5.3 GB; tasks that run away from their shard's state are the likely cause.
On `regional-330m`, whose ranks have 25 bits, the phase sent 7.1 GB with clustering.

Not tried: freeing a stage's chunks before `build`, so that the page cache gets their pages. A lost node would then cost the whole phase.

## The estimate of the cycle count

The model that divides the start vertices also estimates the number of cycles. It is too coarse to be shown once the search has measured a sample:

| Graph, k = 6 | Estimate | Actual |
|---|--:|--:|
| `hub-50m` | 5.6e8 | 6.2e8 |
| `powerlaw-30m` | 3.4e8 | 1.2e8 |
| `powerlaw-300m` | 2.4e10 | 1.2e9 |
| `chains-20m` | 277 | 2.0e6 |
