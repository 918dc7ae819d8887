# SCC: relays and checkpoints

## Problem

The phase is one group of workers, and its rounds depend on the order of arrival, so a lost part cannot be replayed alone. Any
broken connection, lost node or new coordinator repeated all of it. One cut link excluded a healthy node, after a timeout.

## Cut links

| Option | Verdict |
|---|---|
| Probe all pairs first, and fix the routes | Not built: it misses links that fail later, or are only slow to wake |
| Make every packet a call, and hedge it | Not built: it doubles the packets of a healthy group |
| Keep packets until the opposite direction acknowledges them; ping, then relay | Chosen. Credit already bounds the kept bytes, and a healthy link needs few pings |

A fixed timeout would take a saturated network for a cut and add copies to it, so the timeout grows with the bytes in flight.
On a starved machine healthy links are relayed too, which costs only those copies. In a unit test over TCP, three workers with
one pair cut throughout finish two rounds in about 0.5 s.

## Checkpoints

| Option | Verdict |
|---|---|
| Roll back in place, with the edges still loaded | Not built: the edges move and are contracted, so a second copy would double the memory, and the lost node's shards must be loaded anyway |
| Save the remaining edges | Not built: 4 bytes per edge instead of 1 to 9 per vertex |
| Save labels by shard, in the stored numbering, and load the shards again | Chosen. Any workers can continue; restoring took 0.4 to 0.5 s for 100M edges on 3 to 6 local nodes, before the sort |
| A new coordinator adopts the running group | Not built. Below 100 nodes the old one was a member, so the group is lost with it |

Checkpoints are not committed. Their names reach every coordinator with the inventories, so one path serves both failures, and an
unreadable checkpoint only costs time.

## Wrong guess: checkpoints suffice against repeated kills

A band of 10M vertices on 8 local nodes, with one of the 5 workers killed and restarted every 3 s, was still in the phase after a
dozen attempts. The logs showed two causes:

1. The retry backoff had grown to 3 s, the whole interval. A lost node now causes a backoff of at most 0.05 s.
2. On the loaded machine one iteration took longer than 3 s, so no further checkpoint was ever written. Excluding a node for 5 s
   after its second loss did not help. Now attempts avoid every lost node, from the second loss on.

| Fault; one run each, load average about 120 | Seconds in the phase | Attempts |
|---|--:|--:|
| None | 10.8, 4.5 | 1 |
| The same worker every 3 s | 9.7 | 2 |
| A random one of 5 every 3 s; the last attempt ran on the other 3 nodes | 45.7 | 6 |

All had the same component digest. If every node is killed in turn, faster than one step and its loading, the phase cannot end.

## Reloading

On separate machines a new attempt took 6 to 7 s to reload. Keeping the survivors' edges was again not built: decoding a local
shard now takes 3 ns an edge, or 0.16 s for a worker of `regional-3b`, and a new worker count renumbers the edges anyway.
The greedy assignment was the suspect, because it gave workers shards of other nodes. A matching now reads every shard locally after a loss.

**That did not make a loss cheap.** A coordinator killed 5 s into a phase of 8.2 s on 32 machines added 8 s, against 8.8 before; one run each.
Nothing is saved before the core is found, which is most of the phase on such a graph. Next: a checkpoint of the sample and of
the traversal's labels.
