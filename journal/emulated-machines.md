# Emulating separate machines on one

On 131 machines the node's own code gets a fifth of the core time. The rest is packets, bytes and waiting, and loopback shows none of it:
a change that halves the packets looks like noise on one machine.

| Option for a round trip of 2 ms | Outcome |
|---|---|
| `tc netem` on the loopback device | The development kernel has no such queueing discipline, and nftables has no `queue` there |
| A delay inside the transport | Test code in the product, and earlier releases could not be compared |
| A TUN device in a private network namespace, to which all TCP is routed | Chosen. It works with any program, and sees the packets that a tunnel would, acknowledgments included |

The benchmark reports a price and does not burn it, because the delaying process does not run on the node's core.

## Check against real machines

7a19867 with `join` at 64 partitions. The emulation is one run of `regional-330m` on 64 nodes of a busy machine, with a quarter of the cores at half speed.
The real run is `regional-4b` on 131 machines of two cores, so the stages of the emulation have a sixth of the data per node.

| Phase | Mean packet, emulated | Real | Idle, emulated | Real |
|---|--:|--:|--:|--:|
| Ingest | 17 KB | 21 KB | 40% | 41% |
| Partition | 12 KB | 19 KB | 22% | 49% |
| Search, up to the last fifth | 21 KB in all | 12 to 24 KB | 15 to 37% | 16% |
| That last fifth | | 9 KB | 37 to 48% | 83% |

The emulated search took 569 CPU seconds, and its 3.3 million packets and 69 GB are priced at 615. On the real machines the ratio of the two was 40 to 45.
Over a third of the packets are acknowledgments, and under a third are larger than 48 KB.

Packet sizes and prices carry over. The idle share is too low where nodes share a core, because a node that waits for the core counts as busy.
