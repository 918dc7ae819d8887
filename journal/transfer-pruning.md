# Carrying and pruning transfers

A time-ordered job needs each transfer's time and amount in the search, and its ID in the witness. A transfer is about five times the
size of an edge of a plain job, and nearly all transfers are in no witness. The question was where to drop them, and what to send until then.

All figures are from `roundtrip generate --payments 10000000` (9.8 million transfers between accounts with an out-edge) on 8 local nodes of one thread,
with 40 shards. Counts and bytes are exact. CPU times are the tasks' thread times from single runs on a machine with a load of 70 to 100, so they show
proportions only. `rings` is k = 3 to 10, a span of ten days, a gap of one day and ratios from 0.9 to 1. `one-day` is k = 6 and a span of one day.

## Where the details are

| Option | Cost | Verdict |
|---|---|---|
| A reference per transfer, resolved from the shard's blob for each witness | 5 or more bytes in every record. A random read verifies 64 KiB, so the 2.3 million witnesses of 300 million payments would read some hundreds of GB (calculated). The search would also depend on the shards' holders | Not built |
| Details in the piece of the target, for survivors only | 9 bytes per survivor in memory. One blob per piece, so assignment, repair and recomputation are unchanged | Chosen |

No reference is needed either. Ingest keeps one transfer per source, target, time and amount, so those four identify it, and ties are broken by content.

## The test

The first idea was to keep a transfer that has a predecessor or a successor. A payment to a busy merchant always has a successor, so that keeps most purchases.
The test that was built also uses the account at which the cycle closes: a transfer without a predecessor must be the first, so its source must receive a transfer
within the span afterwards, with an amount that k - 1 ratios can reach, which itself has a predecessor. With `--min-length 3`, a partner that leads back to the same
account does not count, which removes refunds and repaid loans.

A window of up to 16 partners is scanned. A longer one keeps counts of its amounts in buckets of 3% and a bit set of the occupied buckets. Scanning it would be
quadratic at a merchant that receives small amounts and pays large ones.

## What each round removes

A round sends whole records, not one bit per transfer. Bits would need both sides to remember the order of their records. Whole records make every round the same
program, whose cost falls with the survivors.

| After | `rings`: transfers | CPU s | `one-day`: transfers | CPU s |
|---|--:|--:|--:|--:|
| `build` | 9,833,822 | | 9,837,401 | |
| Round 1, at the sources | 1,627,442 | 1.30 | 2,576,669 | 1.22 |
| Round 2, at the targets | 215,402 | 0.18 | 1,696,691 | 0.33 |
| Round 3 | 45,170 | 0.04 | 1,045,665 | 0.24 |
| Round 4 | 18,272 | 0.02 | 904,450 | 0.15 |
| Round 6 | 5,060 | 0.04 | 745,880 | 0.2 to 0.5 |
| Round 8 | 2,020 | 0.03 | | |
| Round 10 | 974 | | | |

These are from the first design below, which also dropped a few thousand transfers between components. After round 4 a round costs only its barrier and its
messages, which is what matters on many machines, and removes at most about 1% of the input. So the rounds stop there under both rules. The search of `rings` then sent
3.6 MB instead of 3.3, and that of `one-day` 35 MB instead of 31.

## Pruning before storing

The first design stored all transfers in the shards and pruned in the partition phase. It was exact, but the shards had about 20 bytes per transfer, in two synced
copies. For 300 million payments that is 12 GB, or 7.5 s of this machine's disk (calculated), against a target of 12 s for the job. The wrong assumption was that
pruning needs the components. It needs only vertex numbers, which `build` has. Ingest now prunes on chunks, and stores the survivors.

A run on an idle machine of 32 cores agrees. With the first design (commit 0d134ac), 300 million payments on 32 nodes of one thread and 2 GiB took these seconds in three runs,
all with the exact answer. The CPU time explains only about half of `rings`. The second design was not timed at that size when this was written.

| Rule | Job | Ingest | Partition | Search | CPU seconds |
|---|---|---|---|---|--:|
| `rings` | 21.4, 22.0, 24.3 | 14.9, 14.9, 17.2 | 4.4 to 5.1 | 1.4 to 1.9 | 345 |
| `one-day` | 22.5, 16.8, 16.8 | 11.9, 8.4, 8.2 | 5.5 to 7.8 | 2.6 to 2.8 | 390 |

| Bytes per transfer on the network, ingest and partition | `rings` | `one-day` |
|---|--:|--:|
| The plain job | 15 | 15 |
| Pruning in the partition phase (commit "Carry the transfers of a time-ordered job to its pieces") | 54 to 57 | 55 to 60 |
| Pruning in ingest | 34 | 41 |
| Floor of this data flow (estimated) | 21 | 23 |

The floor has the plain job's ingest and ranking (10), and the time (2.7) and amount (1.8) once to the target and once to the source with an address (4). It sends 7/8 of that.
What remains above it:

- The details go to the target's shard for every transfer: 9 bytes, and about 40 with UUIDs. They could stay with the `read` task and be fetched for survivors. The duplicates that
  differ only in their details would then have to be resolved after pruning.
- A record has a header of 2 bytes and whole-byte fields, so it takes 9.5 bytes where 8 would do. Varints would save about one, at a mispredicted branch per field.
- A task that another node takes over pulls its kept transfers across the network.

## A merchant with ten million transfers

The input had 10 million purchases at one merchant and 143,000 refunds. On nodes of 256 MiB the largest peak was 174 MiB under `one-day`, and 197 MiB without any bound,
when 2.7 million transfers survive. The time is not balanced: the merchant's `build` task took 3.3 of the 7 CPU seconds of ingest and partition, while the other nodes had nothing to do.
A fifth of the profile was page faults, and a tenth the ordering of equal times, which now happens while the records are read and already prefetched.

| Option for spreading that task | Verdict |
|---|---|
| `read` sends a hub's transfers to several shards | It needs the hubs before the input is read, and changes the routes that the plain job shares. Not built |
| **`build` passes them on unsorted**, with their details, and the first round sorts them and removes duplicates at their sources | Built. An account with more than 131,072 partners is not tested against them anyway |

The input for this was the 10 million payments and such a merchant, under `rings` on eight nodes of 512 MiB, in single runs at a load of about 250. Other changes of ingest lie between the two builds.

| Build | CPU seconds of all nodes | Of the busiest | Busiest over mean |
|---|--:|--:|--:|
| Before | 18.2 | 5.0 | 2.19 |
| After | 15.1 | 3.7 | 1.97 |

The guess had been that the sort was nearly all of the excess. About half of it remains: the task still receives ten million rows and removes their duplicate edges, as in a plain job, and a third of
its node's time is page faults. So the other nodes still wait for about two seconds. Only the first option, or removing a hub's duplicate edges in `read`, would end that. An account that sends ten million
transfers is still sorted by one task of the first round. [Later stages](transfer-hubs.md) spread the receiving hub.
