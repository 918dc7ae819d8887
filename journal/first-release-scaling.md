# The first release on 8 to 1,000 machines

These runs precede the task pipeline, placement by community and both current searches. Every one had the counts and digests
of an independent program. `separate-machines.md` has what broke on the way.

![Job time of powerlaw-300m, and core time per edge of the tiled graphs, against the machine count](scaling.svg)

## Hardware and method

- **Machines.** AMD EPYC virtual machines with one core, 4 GiB and an 8 GiB data disk. From 968 machines on, the three
  seeds have two cores. Processor speeds differ by up to a factor of 2, and each cluster is another draw.
- **Network.** A round trip takes 2 to 3 ms. All traffic is tunnelled through the machine's own core, at 11 to 14 ns per
  byte, so a machine sends about 55 MB/s at most. In the search the tunnel and the hypervisor take over half of each core.
  A real network should be faster; that has not been measured.
- **Setup.** The package, as in [operations](../docs/operations.md): mutual TLS, `--threads 1`, k = 6, and CSV input with
  `--node-local`. Output has two synced copies. Time is from submit to complete, at the client.
- **Tiled graphs.** `tiled-3b` and `tiled-38b` are 10 and 127 copies of `tile-300m` under different IDs, joined into one
  component by paths too long to close a short cycle. The product does not use that structure.

| Graph | Accounts | Edges | Cycles | CSV |
|---|--:|--:|--:|--:|
| `tile-300m` | 16.7M | 303M | 260M | 7.4 GB |
| `tiled-3b` | 167M | 3.03e9 | 2.60e9 | 74 GB |
| `tiled-38b` | 2.12e9 | 38.5e9 | 33.0e9 | 940 GB |

## The full nightly size

`tiled-38b` takes **547 s** on 968 machines with `--node-memory 2800MiB`; the target is 15 minutes. This is one run, of
commit 335d2b7 plus the [forwarding above 512 nodes](../docs/internals/network.md#exchange). `verify` then passed in 19 s.

| Phase | Seconds | Wire |
|---|--:|--:|
| Ingest | 84 | 1.5 TB |
| SCC | 34 | 0.6 TB |
| Partition | 83 | 1.6 TB |
| Search: 171 partitions, 5 or 6 replicas each | 344 | 8.7 TB |

The cycles take 102 GB a copy, in 55,604 segments. Peak RSS was 2,644 MiB, and nothing spilled. The cluster had 1,000
machines; 32 were left out after an attempt without forwarding had broken some of their tunnels.

## Growing graphs

Times are in seconds, and phases are those of the median run. Core time is machines times seconds, per edge.

| Graph | Machines | MiB a node | G | Job | Ingest, SCC, partition, search | Core time | Ratio | Commit |
|---|--:|--:|--:|--:|---|--:|--:|---|
| `tile-300m` | 8 | 3,400 | 2 | 169, 177, 170 | 34, 8, 26, 103 | 4.5 µs | 1 | 903db42 |
| `tiled-3b` | 32 | 3,400 | 10 | 543 | 83, 28, 93, 340 | 5.7 µs | 1.28 | 040b869 |
| `tiled-3b` | 80 | 3,400 | 13 | 242 | 33, 10, 36, 163 | 6.4 µs | 1.42 | 903db42 |
| `tiled-3b`, with client load | 400 | 3,000 | 30 | 102 | 20, 8, 16, 58 | 13.5 µs | 3.0 | 6fa0e26 |
| `tiled-3b`, `--partitions 200` | 400 | 3,000 | 200 | 129 | 20, 7, 20, 81 | 17.0 µs | 3.8 | 6fa0e26 |
| `tiled-38b` | 968 | 2,800 | 171 | 547 | 84, 34, 83, 344 | 13.7 µs | 3.1 | above |

The target ratio of 1.3 is met on 32 machines, in one run and within the variation between clusters, and **missed** on 80.
On 8 machines half of the rows are local and a vertex takes 3 bytes; on 80, a thirteenth and 4 bytes.

**Projection for `tiled-38b` on 400 such machines: 9 to 22 minutes.** The lower figure is the time of `tiled-3b` on 32,
which has the same load per machine. The upper one assumes the core time of the run on 968, whose cells are as large.

## One graph on more machines

`--node-memory 512MiB`. The first job on a new cluster also opens the connections; it is listed first.

| Graph | Machines | G | Job | Target | Met | Commit |
|---|--:|--:|--:|---|---|---|
| `powerlaw-300m` | 64 | 9 | 36.3, 35.7, 34.9 | 6 R/64 = 37, with R about 400 s | yes | 903db42 |
| `--partitions 16`, `32` | 64 | 16, 32 | 36.5, 42.3 | G = 32 within 56 | yes | 903db42 |
| `powerlaw-300m` | 400 | 26 | 20.9, 17.6 | 15 | **no** | 6fa0e26 |
| `--strategy dfs` | 400 | 26 | 78.5 | | | 6fa0e26 |
| `explosive-300m` | 400 | 26 | 20.1 | 25 | yes | 6fa0e26 |
| `powerlaw-300m` | 1,000 | 38 | 19.6, 15.6, 17.6 | no slower than on 400 | yes | 335d2b7 |
| `explosive-300m` | 1,000 | 38 | 18.7 | 18 | **no** | 335d2b7 |

Beyond 400 machines this graph is bound by latency: the cores are 60% idle in the search on 1,000. `dfs` has not been run
on more than 400 machines.

| Cores used in the search; the target is 0.5 each | Coordinator | Its etcd member |
|---|--:|--:|
| `powerlaw-300m`, 400 machines | 0.17 | 0.18 |
| `powerlaw-300m`, 1,000 machines | 0.26 | 0.23 |
| `tiled-38b`, 968 machines | 0.28 | 0.34 |

## Failures

`tiled-3b` on 400 machines, under the [recording clients](../docs/internals/fault-tests.md#separate-machines). During one job's search, eight
workers lost power within 26 s, each restarting about 10 s later, and then the coordinator was cut off for about 30 s.

| Run | Job | Search | Replies checked | Violations of P1 to P5 |
|---|--:|--:|--:|--:|
| Without faults | 102 s | 58 s | 2,806 | 0 |
| With faults | 123 s, 20% more | 73 s | 2,299 | 0 |

At this size the checker has only the final counts and digests, and sees no disks. It tests lookups and partial results
for agreement between replies.
