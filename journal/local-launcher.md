# The local cluster launcher

## Finding a cluster's processes

`cluster stop` must end its own nodes and nothing else. A stored process ID can be reused, is missing if the launcher dies
between `spawn` and the write, and is lost with a wiped directory. Storing the start time too would fix only the first. The
launcher instead reads `/proc/*/cmdline` for `node --data-dir DIR/node-N`. With 1,000 nodes the whole of `cluster status`
takes 0.23 s, so the scan needs no cache.

The first version still required `cluster.json`. Deleting a running cluster's directory, which happened in the first hour
of manual use, left nodes that no command could stop. `cluster stop` now needs only the path.

## Ports

Ports are fixed for a cluster's life, because a node's address is its identity.

| Option | Why not |
|---|---|
| Bind port 0 and keep the result | It lies in the ephemeral range, so an outgoing connection can take it while the node is down |
| Probe for free ports | Two clusters that start at once pick the same, and a killed node's port looks free |
| One address of 127.0.0.0/8 per cluster | The certificates and users' tools expect 127.0.0.1 |

These were rejected by argument, not measured. Blocks of 32 ports are probed and then recorded under a lock in a per-user
registry. A stopped cluster's blocks are taken last, oldest first, so that old test directories cannot exhaust the range.

## Failover of clients

A paused node accepts connections and never answers, so a request would wait for its whole timeout, which must exceed an
election. A client with several endpoints first asks `/health` with a timeout of 1 s. `wait` instead repeats short
requests, since a node may pause at any moment.

## Measured

On 32 virtual cores at a load average of 60 to 120, one run each:

| Nodes | `cluster start` | `cluster stop` |
|---|---|---|
| 32 | 0.8 s | 1.2 s |
| 1,000 | 6.5 s | 1.7 s |

An idle node of the 1,000 had 8 threads and 5.4 MiB of private memory.
