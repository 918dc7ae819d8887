# Separate machines: what broke and what it costs

## Setup

The unpacked package on one-core AMD EPYC VMs with 4 GiB, one `roundtrip node` command line on all of them, mutual
TLS, `--threads 1 --node-memory 512MiB`, and node-local input generated in place. Every timed run had the expected
counts and digests. Most figures are single runs.

**The processors vary by up to a factor of 2, and all traffic is tunnelled through the node's own core.** A round
trip takes 2 to 3 ms. Compare only the rows that share a set of machines.

The shared-memory reference needs 36.1, 45.7 and 45.8 CPU seconds for the search of `powerlaw-30m` on three such
VMs, and 46.7 s on the development machine, where `powerlaw-300m` takes 436 s. So R is about 400 s here, by scaling,
and the target of 6 R/64 is 37 s.

## What broke

| Symptom | Cause | Fix |
|---|---|---|
| HTTPS clients that check host names refused 9 of 12 nodes. The CLI checks only the CA, so no test saw it | A node that is no seed advertises its IP address, and its certificate named only that | The certificate also names `hostname` |
| A job failed with "the file changed" | Each machine had its own copy under one path, with its own modification time. The refusal is right | The message mentions `--node-local` |
| The last 12 s of the search (30 s at G = 32) moved 1 to 12 MB/s a node, while the tunnel took 43% of every core | Each attempt restarted at 150 starts a batch. With rounds of 10 to 20 ms its time slice ended during the ramp-up, and the rest was cut into 8 tasks that did the same | Child tasks inherit the batch size, and inner rounds are shared: 10,200 tasks became 3,800 |
| The coordinator's machine was 96 to 100% busy in ingest, and the mean 52% | It sent 600 to 1,000 more packets a second than the others; heartbeats were 320 a second | An interval of 0.6 s from 60 nodes on |
| A lookup through a healthy node waited 9 s for a paused node | Inferred from the code: its cached table was fetched while the shard's other holder was down, and listed only live holders | The snapshot lists all holders |

## `powerlaw-30m` on 8 machines (be8f1c1)

| Strategy | G | Seconds | Ingest, SCC, partition, search | Search traffic |
|---|--:|--:|---|--:|
| join | 2 (planned) | 30.9, 31.3 | 3.3, 0.7, 2.7, 24.4 | 5.1 GB |
| join | 4 | 32.6 | 3.0, 0.8, 2.9, 25.8 | 6.5 GB |
| dfs | 4 | 73.8 | 2.6, 0.6, 2.3, 68.2 | 13.6 GB |

For the first run, the output of `cycles` and `components` was also digested by an independent program, and `verify`
passed.

## `powerlaw-300m` on 64 machines

| Commit | Machines | G | Seconds | Ingest, SCC, partition, search | Search traffic | Search CPU | Peak RSS |
|---|---|--:|--:|---|--:|--:|--:|
| be8f1c1 | set A | 16 (planned) | 70.9, 68.5 | 5.7, 2.0, 6.8, 53.7 | 80 GB | 1,062 s | 396 MiB |
| be8f1c1 | set A | 8 | 67.7 | 6.0, 2.1, 7.5, 51.9 | 88 GB | 1,097 s | 466 MiB |
| be8f1c1 | set A | 32 | 98.1 | 6.7, 2.1, 6.4, 82.7 | 79 GB | 1,328 s | 396 MiB |
| 04b24fb | set B | 16 (planned) | 50.2 | 6.8, 1.9, 6.3, 34.9 | 69 GB | 798 s | 357 MiB |
| final | set B | 16 (planned) | 50.3, 48.5 | 5.6, 1.9, 5.8, 35.1 | 70 GB | 820 s | 370 MiB |
| final | set B | 32 | 54.8 | 5.8, 1.6, 4.9, 42.4 | 73 GB | 868 s | 318 MiB |

"Final" is 48284ce plus the three commits that end with 0acaf86. The phases are those of the row's last run. The target
of 37 s is missed by a third. G = 32 takes 1.1 times the planned G, and is just within 1.5 times the target.

A core in the search, from `/proc/stat` on all machines: the node's user time 26%, its system time 9%, tunnel and
kernel 33%, steal 10%, idle 21%. That is 13 to 14 ns per byte sent, so the 70 GB cost more than the 820 s of search CPU.
Fewer bytes are the only large gain left. The first three phases leave the mean core 40 to 50% idle, because every
round waits for the slowest machine. Loading the partitions takes the first 4 to 5 s of the search.

## `tiled-3b` on 80 machines (final)

Ten copies of one graph under different IDs, 3.03e9 edges, with `--node-memory 3400MiB`: the full job's load per
machine on 1,000. One of the machines had four cores, and `--threads 1` like the others. One run, exact; `verify` took
14.5 s.

| Phase | Seconds | Traffic |
|---|--:|--:|
| Ingest | 42.4 | 67 GB |
| SCC | 12.9 | 20 GB |
| Partition | 61.2 | 101 GB |
| Search, G = 20 (planned), 7,000 CPU seconds | 247.5 | 746 GB |
| Submit to complete | 364.3 | |

Peak RSS was 1,926 MiB, nothing spilled, and no phase was repeated. Segments take 10.7 GB a copy.

Storing and loading the partitions of 1.35 GB took about 70 s, with the cores 35 to 80% idle: 40 nodes receive them,
and then serve the other 40. The last node had loaded 48 s into the search. Spreading the pieces (below) should gain
more here than on the smaller graph; it was not measured at this size. `tile-300m` on 8 machines was not run, so there
is no figure for the scaling efficiency.

## Experiments

On 04b24fb with switches. One run each: `powerlaw-30m` at G = 8 on 16 machines, and `powerlaw-300m` on set B. All rows
after the first also spread the pieces.

| Change | 16: total | Ingest, partition, search | 64: total | Ingest, partition, search |
|---|--:|---|--:|---|
| None | 16.5 | 2.5, 1.8, 11.4 | 50.2 | 6.8, 6.3, 34.9 |
| Large exchange batches | 14.7 | 1.5, 1.4, 11.2 | 50.6 | 7.3, 5.7, 35.3 |
| 4 search workers a slot | 16.1 | 2.1, 1.5, 11.7 | | |
| Replicas weighted by inverse squared latency | 15.6 | 2.1, 1.3, 11.5 | | |
| Large batches, weights, and 4 workers (3 on 64) | 16.6 | 1.9, 1.2, 12.8 | 51.3 | 5.8, 4.9, 38.7 |
| Workers under `SCHED_BATCH` (on 64: large batches, G = 8) | 14.7 | 1.8, 1.2, 10.9 | 51.7 | 7.0, 5.3, 37.2 |
| Workers under `SCHED_IDLE` | 15.5 | 1.9, 1.4, 11.4 | | |

- **Large batches were kept**: 1.5 MiB of budget per member, three batches a window, and credit every half window. On 64
  machines ingest sent 7,200 to 7,600 packets a node instead of 9,700, and used 3.5 to 3.8 s of each core instead of
  4.3 s. The wall time did not follow. Ingest took 5.6 to 6.5 s once the heartbeats were rarer too; that change was not
  timed alone.
- **Spreading pieces was dropped.** It stored each piece on its builder and the next of its partition's serving nodes,
  instead of all on two nodes. I expected 5 s and got about 1 s, and 1.1 GB less traffic than two neighbors in the
  ring. In return any two of a partition's nodes could hold the only stored copies of a piece.
- **Wrong guess: that the idle fifth was a cell waiting for its slowest member.** Weighting replicas changed nothing.
  More workers turned idle time into smaller batches, more packets and more steal. The scheduling classes were within the
  noise.

## Faults

Twelve machines, and a thirteenth for the clients of `tests/faults/remote.py`. Two recorders ran jobs back to back at
G = 4, alternating the strategies: one on the seeded graph with every check, and one on `powerlaw-10m` with its counts
and digests. Power loss drops the unsynced writes.

| Commit | Faults | Jobs | Epochs | Replies | Violations |
|---|---|--:|--:|--:|--:|
| b442826 | Power loss of a worker, of each seed and twice of all; a two-way and two one-way partitions; pauses of a worker and each seed | 12 | 9 | 23,500 | 0 |
| b442826 | A worker and a seed destroyed, overlapping, and replaced; 20 IOPS on a worker, then on the coordinator | 14 | 2 | 25,300 | 0 |
| 04b24fb with spread pieces | 16 random faults in 145 s, two of them power loss of all; seeded graph only | 186 | 4 | 37,800 | 0 |
| final | The kinds of the first row, then 20 IOPS on a worker, and a seed destroyed and replaced | 12 | 8 | 22,900 | 0 |

A run before these was void: its jobs failed on the modification times, and its clients on the certificates.

Lookups in milliseconds during the search of `powerlaw-10m`, through the nodes that were not faulted. None of these
failed. The client is Python on another VM, and the nodes' single cores are saturated.

| Fault | Commit | Lookups | p50 | p99 | Worst |
|---|---|--:|--:|--:|--:|
| None | b442826 | 423 | 14 | 129 | 541 |
| Power loss of a worker | final | 280 | 12 | 78 | 165 |
| Paused worker | final | 67 | 17 | 146 | 153 |
| Destroyed seed, and a slow disk | final | 537 | 14 | 107 | 410 |
| Paused seed | final | 39 | 17 | 145 | 3,744 |

Some lookups through healthy nodes wait 2 to 4 s for an election. A node on the minority side of a partition answers
late or `unavailable`; one lookup in the final run failed so.
