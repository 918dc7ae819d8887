# One relay for every call

## Problem

Chunks and exchange packets each had a relay of their own, with its own timeouts. Heartbeats, commands, blobs and queries had
none. On 32 machines with node-local input, one worker that was cut from the coordinator stalled the job for all the 12 minutes
that it was watched. Both relays also took congestion for a cut: one job on 12 machines of 8 cores, with no fault, logged 17
relayed pulls and 70 relayed links of the exchange.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A third relay, for heartbeats and commands | Leaves out blobs and queries, and adds a third set of timeouts |
| Open new connections through a relay | Calls in flight fail, so a cut during the SCC phase restarts it |
| Resume a connection on another path | Exactly once for every method, but the server must keep each reply until it is acknowledged. That costs a packet per reply, or memory per connection |
| The client keeps its request, and repeats it through a relay | No packet on a healthy link. All bulk methods were idempotent already; commands needed a table of replies on the node |

## Telling a cut from congestion

A small message took up to 3.2 s on saturated virtual links, so no timeout separates the two. The router uses three other signals:

1. The kernel is retransmitting (`TCP_INFO`). A starved or paused process does not cause that, so 1,000 local nodes start no probes.
2. No byte has come from the peer for 0.5 s, on any connection in either direction.
3. A probe through a relay returns before a direct one. Under congestion it waits in twice as many queues.

A wrong verdict costs the calls in flight to one peer, and ends with the next direct probe.

## What went wrong

- **Searches would have caused searches.** A relay's probe of a dead node stalls too, which would start a search there, through
  four more nodes, for ever. Found by reading, before the first run; the stall of a probe is now not reported.
- **Relaying everything did not suffice.** In the first test with five pairs, the coordinator was cut from the seed with etcd's
  leader. Its heartbeats still committed through the third member, so nobody replaced it, but it reached only one current member
  and could confirm no transaction. The cluster answered nothing for the 65 s of the test. Resigning would have cost a failover, and a
  slow disk looks the same. The third member now takes the leadership, which also restores three current members.

## Result

Eight nodes of one thread in network namespaces, with TLS, five of the 28 pairs cut just before the submit; two of them with the
coordinator, one of those to a seed. One run each, on a machine with other load (`python -m tests.faults.overhead`).

| Job | No fault | Five pairs cut | Of the difference |
|---|--:|--:|---|
| `powerlaw-30m`, k = 6, G = 4 | 4.9 s | 8.2 s | 1.7 s before the job starts, 1.3 s in ingest, 0.3 s in the search |

No node went down and no task failed. The cost is the detection, once per direction, and does not grow with the job; the bytes grew
by 13%. That run still used one relay per pair. Taking turns on four was added for pairs with much traffic, such as a writer and
the holder of its second copies, and was not timed by itself.

With that, the same graph on 32 nodes with links of 50 Mbit/s took 60.1 s with five pairs cut, and 53.1 and 68.9 s without. On 32 separate
machines with node-local files, `regional-3b` completed exactly with six pairs cut; no node went down and no task failed.
