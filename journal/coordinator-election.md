# Electing the coordinator, and resolving unknown outcomes

## Problem

Failover should take two or three seconds, but a job saturates the cores and the disk that etcd uses. Under that load
one commit took 2.4 s, so a timeout short enough for the first goal would depose healthy coordinators.

## Options

| Option | Verdict |
|---|---|
| An etcd lease | Not built. Its expiry measures time at Raft's leader, whatever stalled the renewal, and a new leader extends every lease, which adds to exactly the slowest failover |
| Take over when the heartbeat is older than a timeout | Not built: the same problem with a stalled disk |
| Count the candidate's own committed writes between heartbeats | Chosen |

If the store is slow, the candidate's writes are as slow as the heartbeats, so the count does not advance. Two details
came from working through a paused Raft leader on a third machine. The heartbeat's timeout must not grow, or the
coordinator waits on a lost request while a candidate counts. And a failed request resets the candidate's count.

## Measurements

Three seed processes with TLS on one 32-core machine and one disk, at a load average of 60 to 120 from other work.

| Case | Result |
|---|---|
| `kill -9` of the coordinator with Raft's leader | 1.72, 1.87, 1.43, 1.47, 1.63 s to the next coordinator's first commit |
| Pause of both | 1.48, 1.78, 1.79, 1.46, 1.79 s; deposed 0.01 to 0.02 s after resuming |
| Pause of Raft's leader on another seed for 3.5 s, 5 times | No election |
| 300 s under that load, 10,356 commits | No election; p50 6 ms, p99 32 ms, worst 2.4 s |
| 25 s, with four writers syncing 25 GiB to the same disk | No election; p50 9 ms, p99 640 ms, worst 1.3 s |

## Unknown outcomes

Reading the key after a timeout is not enough: the request may still be in a socket or in a paused member, and commit
after the read (`BUG_NO_CANCELLATION` in `tests/model/commit.pml`). Sending the same transaction again is not enough
either: the copy can fail a condition that holds again when the original arrives. So each transaction compares and
overwrites a writer key, and a cancellation competes for that key. It costs one condition and one put.

## The wall clock

The pinned libstdc++ is configured without `pthread_cond_clockwait`, so `condition_variable::wait_for` waits for a
wall-clock deadline. A clock that is set back would stop the heartbeats. The module sleeps on a futex instead
(`base/sleep.h`).

## The model

The first version of `commit.pml` passed 18 million states without finishing. Checking "survives the loss of either
disk" as an invariant instead of as a step, clearing abandoned attempts, and fixing each attempt's split brought it to
3.8 million.

## Shortening a failover in the search

Killing the coordinator of `powerlaw-300m` on 32 local nodes added 5.8 to 7.7 s on the benchmark machine, against a target
of 5 s. In the logs of one run on the development machine, which added 4.1 s, the election took 1.2 s and loading the state
0.04 s. By the code, the successor then waits 1.3 s for the dead node's heartbeat, and repeats every attempt that was in
flight. The kill comes 2 s into the search, when those are the long slices of the heaviest starts. Losing the node as a
worker costs 2.5 s by itself.

Two alternating runs each, against one run without the fault, on the otherwise idle development machine:

| Version | Added seconds | Busy share in the search |
|---|---|---|
| Unchanged | 4.0, 4.2 | 84%, 83% |
| The warm-up ends once the only missing node has refused a ping | 6.7, 1.6 | 88%, 87% |
| ... and an election heartbeat of 100 ms instead of 200 | 0.7, -0.8 | 89%, 94% |

The noise is about 2 s, but the busy share rises with each change. Both are in 804b5a2, which the next commit removes. The
second lets a coordinator be deposed after 0.7 s of silence, and its one core was up to 88% busy on 400 machines. The first
was also wrong: a ping to a live node that has not reported yet can fail too.

What was built instead uses evidence, so a slow coordinator keeps its 1.4 s:

| Change | Why it is safe |
|---|---|
| A seed whose own heartbeat to the coordinator got an error takes over after two misses | It still needs a committed write that sees no new heartbeat. The evidence names an epoch, so it cannot depose a successor that is loading its state |
| The warm-up does not wait for the node whose silence caused the election | The election has waited for it. After a resignation, which precedes a restart of the whole cluster, it is awaited as before |
| Repair does not wait 10 s for that node either | The same. Its blobs had one copy during that time |

From the first failed heartbeat to the successor's start then took 0.35, 0.42 and 0.70 s in three runs. Five alternating runs
on the benchmark machine added 3.3, 5.2, 2.4, 4.0 and 7.2 s, against 5.7, 6.1, 5.4, 6.0 and 4.2 s. The three changes were
not timed apart.

**Wrong guess:** that the rest was the repeated attempts. It was not the failover at all, but
[hedged queries](failure-detection.md#hedges-overloaded-the-remaining-replicas).
