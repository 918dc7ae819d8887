# The exchange

## Problem

Ingest, SCC and partitioning shuffle billions of small records among W workers, with W from 1 to 2,000. Buffers
must fit a budget (20 MiB at W = 32), a round must end exactly, and SCC runs thousands of nearly empty rounds.

## Credit

A third of the budget each goes to open batches, sent batches and received batches, so a pair of workers has a
window of budget / 3W, and a batch is half a window, at most 256 KiB. At W = 32 that is 107 KiB. Every packet
carries the cumulative bytes consumed, and a separate report follows a quarter of a window. With a threshold of
half a window, a full batch would fall just short of it, and the link would stop and wait every two batches.

At W = 1,000 the same budget gives batches of 3.4 KiB: `network_benchmark shuffle --nodes 50 --threads 20` costs
105 ns of CPU per 8-byte record, connection set-up included, against 9 to 12 ns at W = 32. Its peak RSS was
11 MiB per worker. Large groups need a budget of about 200 KiB per member. Routing through a two-dimensional
grid would keep batches large but send each byte twice, and was not built.

## Ending a round

- **Direct:** each worker marks its last packet to every other one. One hop, W^2 packets.
- **Tree:** one reduction sums the batches sent to each worker, as varints. Two hops per level, 2W packets.

`network_benchmark rounds --nodes W --count 400`, on a 32-core VM whose load rose from 22 to 112 during the
series. Milliseconds per round, with CPU microseconds per worker and round; the range of three runs:

| W | Direct | Tree, fanout 32 | Tree, fanout 8 |
|---|---|---|---|
| 8 | 0.9-1.5 (190-204) | 0.6-0.8 (85-119) | 0.6-0.8 (96-117) |
| 16 | 2.8-3.0 (376-410) | 1.3-1.4 (143-160) | 1.1-1.5 (123-154) |
| 32 | 6.6-8.4 (764-815) | 2.6-3.2 (158-186) | 3.0-3.4 (176-187) |
| 200 | | 17-21 (369-419) | 20-23 (416-439) |

At load 10, one run each: 1.8 ms direct at W = 32, and 1.1 ms with the tree at W = 33. W = 1 takes 124 ns.
W = 1,000 on 100 processes costs 304 us of CPU per worker and round.

The first version was direct up to W = 32, on the guess that a packet costs 10 us. It costs 26 us for both ends,
so on loopback the tree wins at every size. Between machines the second hop adds 1 ms, which equals about 20
packets per worker. The limit is therefore 16. That crossover is computed, not measured on separate machines.

## The record path

`network_benchmark shuffle`, CPU nanoseconds per 8-byte record for hashing, sending, the wire and a summing
handler; three alternating runs on the busy machine:

| Change | Before | After |
|---|---|---|
| malloc keeps freed batches (mapping threshold 4 MiB, trim threshold 16 MiB), W = 8 | 9.9, 10.7, 8.7 | 7.9, 7.8, 6.5 |
| Prefetch 256 bytes ahead in `reserve`, W = 8 | 7.9, 7.8, 6.5 | 8.0, 8.0, 6.6 |
| The same, W = 32 | 13.8, 12.1, 9.8 | 11.5, 9.8, 9.1 |

W = 1 takes 2.0 ns per record, hash and handler included.

## Failures

- **Early packets.** Buffering batches for a worker that has not started needs a limit that no budget covers.
  A group begins with a barrier instead, so only small packets can be early. The step index in each packet then
  tells early from late, and closed groups need no tombstones.
- **A lost last packet** leaves no gap in the sequence numbers. A worker that has waited 2 s, or that ends, sends
  a probe on each link that it used. It also waits for delivery before it ends, since only the sender learns of
  a failed connection.
- **Aborts** first travelled on the workers' own streams, and the service tests hung. After a reset, the only
  worker that could tell the isolated one has just lost its stream to it. An abort is now a separate call.

## Fuzzing

Ten minutes each under ASan and UBSan, with no finding: 4.2 million inputs to `exchange_fuzzer` and 0.56 million
to `frame_fuzzer`.

## The grid

On 283 one-core machines (W = 280, `powerlaw-300m`), SCC sent 8,000 packets a node for 6 MB, with 5% user time, and took
3.1 s against 1.9 s on 64 machines. A packet costs about 150 us there and a byte 5 ns. The first job also spent about
2 s on 560 TLS handshakes a node. Each round sent a packet between almost every pair of workers, however little it held.

| Option | Verdict |
|---|---|
| Fewer workers | Gives up cores, and node-local input needs a worker on every node that has files |
| Route everything through a two-dimensional grid | Doubles the bytes of the dense rounds, which are the cost of the full job |
| **Full batches go directly; each pair's small last batch goes through the grid** | Chosen. It needs no estimate, and the same two hops carry the batch counts, so they replace the closing reduction |

So only bytes that are cheaper than a packet are sent twice. A last
batch is relayed up to 32 KiB (first 12 KiB, before the costs above were measured), or 96 KiB if that avoids a connection.

That left the owner of the 4M-edge hub and the builder of its piece, whose batches do fill. They still connected to every
worker. So a phase with fewer than 10,000 edges per pair now forwards full batches and credit along the grid's links,
unbundled, with sequence numbers and credit still end to end. Reductions moved to a tree on the same links.

`powerlaw-300m` on 356 local nodes, one run each, on an overloaded machine, so only the counts mean anything. Open files
are counted just after the search began, and include the connections for its 128 partitions:

| Version | W | Wire: ingest, SCC, partition | Open files: the two busiest nodes after the first; median |
|---|--:|---|---|
| Before | 287 | 6.5, 1.7, 6.9 GB | 952, 952; 628 |
| Relayed last batches | 353 | 11.1, 2.9, 11.0 GB | 722, 545; 323 |
| ... and forwarding | 353 | 11.1, 2.9, 11.0 GB | 380, 380; 310 |

With relayed last batches a worker sent 181, 810 and 489 exchange packets in the three phases: 2, 17 and 7 rounds of 36
packets, and the reductions. The price is 10 GB more on the wire, which is 28 MB or about 0.15 s a machine. A nearly empty
round now takes 2 sqrt(W) packets a worker where the tree took 2, but in two hops instead of four.

## What the grid carries

A batch is budget / 9W bytes, at most 256 KiB. The grid carries the counts of the batches sent directly, and each pair's last batch if that is
small: up to 32 KiB, or up to 96 KiB if the pair has no connection yet. Forwarding full batches too doubles their bytes, but then not even the owner
of a hub opens other connections. The strategy `dfs` relays only batches of up to 6 KiB, and ends a round in one hop if it expects larger ones.
