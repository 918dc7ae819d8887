# Link utilization: why separate machines idled

On 12 machines of 8 cores, the phases before the search moved 110 to 130 MB/s a machine with the cores 70% idle
(`separate-machines.md`). The suspects were the pull window, incast and the number of connections. None of them was the cause.

The machines are VMs whose traffic passes through a user-space tunnel on their own cores. Every cluster is another draw of
processors, so compare only figures of one set. Each figure is one run unless two are given.

## What the links can carry

A plain TCP program: every machine requests replies of one size from every other, for 2 s. The round trip is that of
100 bytes on another connection meanwhile. Rates are means over the machines, in MB/s received.

| In flight per peer | 32 x 2 | Round trip: median, worst | 12 x 8 | Round trip: median, worst |
|---|--:|---|--:|---|
| 8 KB | | | 46 | 2 ms, 10 ms |
| 56 KB | 167 | 9 ms, 72 ms | 194 | 3 ms, 18 ms |
| 112 KB | 204 | 16 ms, 78 ms | 253 | 4 ms, 15 ms |
| 256 KB | 239 | 28 ms, 94 ms | 326 | 7 ms, 23 ms |
| 1 MB | 260 | 82 ms, 0.4 s | 353 | 17 ms, 0.1 s |
| 4 MB | 247 | 189 ms, 1.4 s | 357 | 60 ms, 0.4 s |
| 8 MB on eight connections | 250 | 635 ms, 3.2 s | 361 | 159 ms, 0.9 s |

- About 8 MB in flight per machine fills a link. More connections add nothing, and more bytes only add delay.
- The tunnel costs about 2.6 ns a byte plus 130 µs a packet, acknowledgments included: 5 to 6 ns a byte for large messages.
- On a set of 6 x 8, a machine received 342 to 367 MB/s from five peers, but 61 to 194 from a single one.
- A shuffle ends with its slowest machine. On 12 x 8 that one reached 251 to 284 MB/s, which is the roofline.

## Where the time went

Commit a57970d, `regional-3b`, on the machines of that table, with the data directory on the root disk:

| Stage | 12 x 8: s | MB/s | 32 x 2: s | MB/s | 32 x 2: user, system, tunnel, idle |
|---|--:|--:|--:|--:|---|
| `ingest.number` | 11.8 | 239 | 10.8 | 96 | 14, 24, 47, 14% |
| `ingest.build` | 13.4 | 204 | 10.4 | 93 | 15, 21, 47, 16% |
| `partition.build` | 25.1 | 194 | 17.9 | 88 | 9, 19, 45, 26% |

So the pulls already ran at 70 to 90% of the roofline, and 110 MB/s did not recur. The VMs' separate data volume writes only 200 to
250 MB/s, against 1.8 GB/s on the root disk, and the earlier run may have used it; that was not tested. Eight cores idle because their link
is barely faster than that of two cores. Two cores are simply busy, mostly with the tunnel and with first touches of memory: clearing
pages was 30% of the node's CPU time. Only fewer bytes and a smaller footprint help there.

## Changes

| Change | Problem | Gain by itself |
|---|---|---|
| Send window of 8 MiB per I/O thread | The table's round trips of seconds are what made detectors take congestion for faults | None in time, and up to 3% lost (below). That it shortens heartbeats is inferred from the plain test; the detectors were changed at the same time |
| Busy workers poll the sockets | Each message woke the I/O thread of a computing core with an interrupt | `powerlaw-300m` on 32 local nodes, alternating on a busy machine: 311 and 326 search CPU seconds against 325 and 339. None on the VMs |
| One pull for the small chunks of a node's tasks | Tasks times nodes pulls per stage, however small | 16% fewer packets in a job, and 0.4 to 1.1 s of a partition phase of 7.7 s |
| Four tasks per slot in large clusters | On 131 x 2, two to four machines always had a link of 15 to 25 MB/s, and one wave of tasks waited 5 s for them | With eight per slot, in the second job on one set: ingest 20.1 to 15.0 s, `partition.build` 9.8 to 5.4 s, and each small stage 0.2 s more. Four is a compromise that was not timed alone |

`regional-330m` at k = 4 on 24 x 2 with 384 shards took 18.0 and 17.3 s with all changes, 18.2 and 17.4 without the window, 18.8 and
17.7 without polling, and 18.5 without combined pulls.

| Send window, at k = 2 | 1 MiB | 2 MiB | 8 MiB | None |
|---|--:|--:|--:|--:|
| `regional-330m`, 22 x 2 at 320 Mbit/s | 30.4 s | 30.2 s | 29.7 s | 30.5 s |
| `regional-3b`, 12 x 8 | | | 80.2 s | 78.1 s |

- **Wrong guess: that a smaller window would help capped links**, where 8 MiB is 0.2 s of queue. The large stages reach 30 of 40 MB/s
  at any window, and the short ones are mostly ramps.
- **Wrong guess: that polling would save 40 to 50 CPU seconds.** Interrupts and context switches fell by about 15. The rest of the
  kernel's time is two copies (14 s), the TCP stack, and waking cores that are really idle. The first version read the clock in
  every call, which took 5 s back; now early calls double the distance to the next read.
- **A compressed list of chunk locations in every command** was written and dropped for sending the list once per node.
- **Not built:** replies that point into the stored chunks, because a queued reply would keep every batch of its stage from being
  spilled; and fewer copies in TLS, because encryption and decryption are under 2% of a node's time.

## Costs that grow with the square of the machines

400 local processes on 32 busy cores, with 1,600 shards of `powerlaw-30m`, took 44 s before the search. The profile was flat, with half of it in the
kernel. What remains is one pull per pair of nodes and stage. On 131 x 2 a stage with almost no data takes 0.2 to 0.5 s, and the
coordinator uses 0.1 to 0.5 cores in it.
