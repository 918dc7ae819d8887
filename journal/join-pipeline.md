# Rounds and packets of `join`

## Problem

On 131 machines of 2 cores, the search of `regional-4b` sent 470 GB in packets of 12 to 24 KB, where a packet holds 60 KB and costs
130 microseconds. The node's own code had under a third of the cores. The plan was a pipeline within each worker: one message per peer and
round, with all hops of successive batches, and two rounds in flight.

Counters per hop showed where the packets came from. A round costs a query, an answer and an acknowledgment per peer, whatever it carries.
`regional-330m` on 32 local nodes took 31,000 rounds in 2,900 attempts, and `powerlaw-300m` at G = 64 took 12,400 in 1,300. There were three causes:

- A batch was limited to one row per 168 bytes of the worker's memory, so a round carried 3 MB of 57.
- When the quantum ended, the attempt discarded all layers that it had fetched for its remaining searches.
- Each block of cycles took a round for its accounts. With communities that is about 300 bytes per peer, and a fifth of all packets.

## Why there is no pipeline

| Design | Rounds per peer for a task | Chosen |
|---|---|---|
| A pipeline of N batches within a task | N + 4 to fill and drain it, with communities | no |
| A pipeline across tasks, or one message for all workers of a node | Each task still passes 5 rounds. For the same work in flight and the same latency of a task, that is the same number of rounds per second | no |
| **The whole task as one batch** | 3, and one for the accounts | yes |

These are calculations. A pipeline saves memory, because early hops are small, but not rounds, and the machines that have many partitions have
512 MiB per worker. Merging the messages of a node's workers would also make each small round wait for another worker's large one. The
four workers of a node already keep four rounds in flight.

## Changes

The counts are from one process that runs sampled tasks on the partitions of a real job, scaled to the whole range. Packets are
calculated from the messages' sizes: 60 KB each, and one acknowledgment for two. "Communities" is a graph of 100M edges in 131 communities at G = 64,
with 400 MiB per worker. `powerlaw-300m` has G = 64 and 160 MiB, and `regional-330m` G = 10 and 51 MiB.

| Each on top of the one before | Communities: messages, packets, GB | `powerlaw-300m` | `regional-330m` |
|---|---|---|---|
| Before | 143k, 542k, 8.01 | 513k, 2,744k, 71.1 | 245k, 1,158k, 28.9 |
| Batches that fill the memory; local rows of the last layer read per search | 93k, 410k, 8.16 | 390k, 2,571k, 73.4 | 156k, 1,010k, 28.9 |
| Memory shares by the square root of a hop's bytes; no needless path search | 93k, 410k, 8.16 | 297k, 2,173k, 68.9 | 162k, 1,015k, 28.9 |
| A filter size per partition | 93k, 409k, 7.99 | 297k, 2,185k, 68.8 | 162k, 997k, 28.4 |
| Both sides in one round, and the accounts of several blocks in one | 69k, 336k, 8.07 | 268k, 2,113k, 68.8 | 153k, 981k, 28.4 |

- **The local rows of the last layer** were stored unfiltered at 32 bits, and with communities they were three quarters of a last round's memory. They are
  now read when their search is finished, into a buffer that stays in the cache.
- **A batch is planned for one quantum**, from the sampled size of its searches, and may take a second quantum before its layers are discarded.
- **Long attempts switched to the path search by mistake.** Light start vertices that share a search meet by chance, and 65,536 such edges counted as waste. The attempt
  then ended and discarded its batch. Each 64 edges of the layers now allow one.
- **Both sides get a layer in one round** if the whole batch fits, and if the layers that the greedy order would have skipped cost less than a round. That saves one round
  of five with communities, and two of seven without. In the last row it accounts for about half of the packets saved on the community graph.
- **A window of 4 MiB per worker** staggers large queries. Without it, 63 answers of 1 MB would queue before one machine. Its effect was not measured alone.
- The accounts of several blocks are fetched together; `output-path.md` has the blocks.

On an idle 32-core machine, e2d1dd8 against fa48e44, alternating, with nodes of 1 thread and 512 MiB. All runs were exact. Loopback makes packets cheap.

| Search seconds; the job's GB | Before | After |
|---|---|---|
| `regional-330m`, 32 nodes | 17.5, 16.4, 17.7; 47 to 48 | 14.6, 12.8, 12.3; 43 to 44 |
| `powerlaw-300m`, 32 nodes | 18.1, 17.0, 13.8; 64 to 66 | 15.5, 15.8, 14.3; 62 to 63 |
| `powerlaw-300m`, 64 nodes, G = 64 | 20.0, 17.7, 16.2; 89 to 91 | 18.0, 17.0, 16.5; 87 to 88 |
| `hub-50m`, 32 nodes | 3.0, 3.3, 2.9; 8.9 to 9.9 | 3.3, 3.1, 2.9; 9.6 to 9.9 |

Only the first row differs by more than the noise. On 131 machines the search went from 77.8 s to 56.8 and 58.8 s, and from 17 to 20 KB a packet,
with the same schedule and before the next section's change (`separate-machines.md`).

A later comparison on an idle 32-core machine, 81018a6 against 1ce307a, also has the new schedule, write-behind and row reader. All runs are of `powerlaw-300m`, and were exact.

| Search seconds; the job's CPU seconds; peak RSS in MiB | Before | After |
|---|---|---|
| 64 nodes, G = 8 | 20.8, 20.0, 17.2; 832, 658, 615; 406 | 14.2, 13.6, 13.9; 637, 614, 595; 407 |
| 64 nodes, G = 64 | 22.8, 18.4, 18.6; 745, 587, 611; 405 | 14.7, 13.9, 13.8; 604, 583, 571; 393 |
| 32 nodes of 256 MiB | 29.6, 26.1, 18.1; 893, 680, 657; 236 | 24.2, 23.6, 23.7; 726, 677, 679; 239 |

G = 64 took no more CPU time than G = 8 in either program, if the whole job is counted. On 256 MiB nodes the best earlier run was faster than every later one,
at about the same CPU time, so those nodes probably wait for something. The cause is not known.

## Acknowledgments

Half of the packets on those machines were acknowledgments. Linux acknowledges every packet after a pause of 0.2 s, which large rounds always follow,
and otherwise every read of more than one packet. Data that waits unread in the socket is not acknowledged until it is read.

`network_benchmark` with TLS on four nodes, through a device that delays packets by 1 ms and spaces them as a tunnel would; 0.1 s between a node's calls.
Packets per call, the connections' handshakes included:

| Answer | Before | `TCP_QUICKACK` off after each write | One read per round trip | Both (kept) | Both, with 4 ms between reads |
|---|--:|--:|--:|--:|--:|
| 5 KB | 4.2 | 4.2 | 4.3 | 4.3 | 4.3 |
| 300 KB | 13.3 | | | 11.0 | |
| 700 KB | 24.0 | 21.4 | 22.9 | 18.9 | 18.4 |

With four times as many calls per connection, both changes give 16.3 packets for 700 KB, or 43 KB a packet. Without the pauses, 700 KB took 20.4 and 18.5 packets, and the same time. Links with a round trip below 0.5 ms get neither change.

## Lookups during a search

Component lookups took 262 ms at p99 during a search on 131 machines. **Wrong guess: that they queued behind bulk data in one connection.** They already had
connections of their own, and on 400 idle machines their p99 was 208 ms too. Three causes remain, from reading the code:

| Cause | Change |
|---|---|
| The one I/O thread served every ready bulk connection before it looked at the control connections again | Bulk turns wait in a queue of their own. Not timed |
| The first lookup in a shard reads its header, and the first on a holder opens a connection: seven round trips instead of three. With 1,024 shards, most of a node's first thousand lookups are such | After 16 lookups a node preloads all headers. With about 110 shards on 8 nodes and a round trip of 20 ms, lookups 21 to 100 took 35 ms on average instead of 59, and at most 43 instead of 85; one run each |
| The round trip under load is 14 to 23 ms, because the tunnel competes with the workers for the cores | None. Three such round trips already exceed the target of 50 ms. A lower priority for the node's threads was not tried |

## Wrong guesses, and what was only calculated

- **That false positives were a large share of the last answers.** One edge that leaves the start's community carries all later layers along, so equal filters for all
  partitions looked wasteful, and I expected 12% of the bytes. It was 2%. The answers are nearly all edges that leave the answering partition, which its filter cannot test: 39% of all bytes.
- **Fingerprints of those edges** would save 10 of 28 bits, but the rows with a match must be read again: about 11% of the bytes, for a further round and a further
  filter. `search-data-flow.md` measured no gain in time for that.
- **Intersecting both sides at the replica**, so that no edge within a community travels, needs the keys twice and filters of both sides: 6.6 GB instead of 7.0.
- **Copies of the most-read rows** cost more than they save on many machines. The top 1% of `regional-4b` are 350 MB for each node, and would save it 200 MB.
