# A diverged etcd member, and metadata that went backward

## Problem

One flipped bit in `consistent_index` (43 to 2,091 in one run) makes an etcd member skip 2,048 log entries. It still votes
and acknowledges. The audit compared it with the others at its own revision, where all agree, so it passed. Once it applied
entries again, it evaluated an election against old state. A complete job returned to ingest, and its segments were deleted.
Reading the state from two members did not help, because the damaged member had chosen the revision to read.

Separately, seeds restored from a snapshot served a deleted job beside workers that knew a later epoch. The coordinator's
check was in the heartbeat handler, and a worker that refuses a term never sends a heartbeat.

## Deciding a transaction

Only the last option was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Compare `consistent_index` with the log before a start | Covers one field, and misses a value that is still inside the log |
| A faster or stricter audit alone | Leaves a window in which the member decides |
| Read the written keys back from a second member | A heartbeat is the same empty value at almost every revision, so an old revision confirms it. A failed condition writes nothing |
| Both branches write a random receipt, which a second member must have at the same revision | Chosen. It ties the outcome and the revision to the history of another member |

The receipt costs one read from another member, and a write for a failed condition. Median milliseconds of 200 status
requests, each of which commits one transaction, on three TLS seeds of one 32-core machine at a load average near 50, in
alternating runs. The new program was built with -O1 in these modules and had other changes too.

| Run | 0.1.0 | With receipts |
|---|---|---|
| 1 | 13.3 | 18.8 |
| 2 | 14.6 | 14.4 |
| 3 | 10.0 | 12.5 |

## Finding the member

A lower revision alone does not distinguish a member that skips from one that lags. A linearizable read does: it waits until
the member has processed every committed entry, so its revision cannot be below one that others returned earlier, or above one
that they return later. Concurrent writes can hide a small offset, so the receipts at one revision are compared too. No timeout is
involved, and a slow member is never discarded. The price: a member whose apply loop hangs is only avoided, not refilled.

## Stopping after a restore

- Nodes send their highest term in the locate request, which reaches every seed before any coordinator exists.
- A stop held in memory is not enough: each restart of the seeds raises the epoch, until it passes that of the workers. The
  evidence is therefore stored in etcd.
- Continuing automatically above the reported epoch would serve deleted jobs. An operator decides, with the existing override.
- The override skips 100,000 epochs, because the node with the highest epoch may be down.
- A node of another cluster must not stop a working one. Wiped seeds are recognized by having no job.
- Refusing to start with an unreadable `term` would turn one flipped bit into operator work. The membership records decide instead.

## Wrong guesses in the tests

- Flipping the term record on the coordinator's own seed tested nothing: the election that follows overwrites it.
- In a network namespace whose loopback interface is down, the node could bind the seed's address, and took itself for that seed.
