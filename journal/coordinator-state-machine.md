# The coordinator runs ahead of its commits

## Problem

The coordinator has to be right under any interleaving of failures, and a 1,000-edge job has 0.5 s for six dependent
commits: submit, frozen input, three phases and completion. Under load a single etcd commit took seconds.

## Options

| Option | Verdict |
|---|---|
| A thread per job with blocking calls | Not built. Cancel, delete, repair and failure detection would all need locks, and no test could replay an interleaving |
| An event loop that changes state when a commit returns | Not built. Every state needs a "commit in flight" twin, for example for a cancel that meets a completion, and every phase waits for etcd |
| An event loop that changes state at once, commits in order, and delays visible effects | Chosen |

The third needs one rule: answers, blob deletions and manifests wait behind the same queue as the transactions. A commit
that fails ends the epoch, so no undo exists. The queue also gives group commit and the batched epoch confirmation.

The price is that a new coordinator adopts no attempt. Garbage collection relies on that: a blob of an earlier epoch that
is not committed never will be.

## What running ahead broke

- A job could run before its own record was durable. After a lost quorum its blobs had no record, and blobs without a
  record are never collected. Submission is now the one commit that a job waits for. A code review found this.
- Partitions in memory were first going to be named by job. An uncommitted partition phase and its retry can differ in G,
  so they are named by attempt.
- Epochs restart when the metadata is lost, so a resumed job reused blob IDs. Attempt IDs now hold the cluster ID. The
  review found this too.

## Measurements

One 32-core machine shared with other work; single runs.

| Case | Result |
|---|---|
| 1,000 edges, 4 nodes | 0.05 s in the four phases, 0.29 s for the whole command |
| 1,000 edges, 1,000 nodes, pinging every node before completion | 0.24 s in the search phase |
| The same, pinging only the holders of the results | 0.03 s |
| `powerlaw-30m`, 1,000 nodes, 7,647 tasks in 24 s | The coordinator's process used 3.1 CPU seconds, its etcd member 1.1 |
| 1,000 idle nodes | The coordinator's process used 0.16 of a core, its etcd member 0.05 |

The simulated cluster runs 40 schedules of 20 random faults, with all other coordinator tests, in 2 s.
