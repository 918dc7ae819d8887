# A search that travels

## Problem

Version 0.1.0's `dfs` had one worker fetch and prune the answer, and then sent paths round it: the bytes of `join` plus
those of the paths (`dfs-traffic.md`). A prototype that gathered nothing sent 15.9 GB instead of 58 GB on `regional-330m`,
but ran all machines in lockstep, took 9 GB for one heavy start, and could not commit.

## Designs

The alternatives in this table were rejected by calculation or by the prototype's figures, and not built here.

| Question | Chosen | Rejected |
|---|---|---|
| Key | A bare vertex. Light starts share their layers, as in the kernel, and are separated at the join. Remote keys are sorted and sent as differences | (start, vertex) pairs: 22.8 bits a key and 64-bit sorts in the prototype |
| Rounds | Every superstep starts batches and advances all others | One batch at a time: 12 rounds of 130 messages at 0.5 ms are 0.8 s, against 0.6 s of work in a batch of 300 MB |
| Paths | Merged: the edges of a set of paths, by depth | Whole half paths: reciprocal hubs square them, and overflowed the prototype |
| Writer | The meeting vertex's owner; G segments commit in one record | One writer per task keeps single commits, but gathers a heavy start, most of whose edges survive |
| Overflow | Discard and divide before anything is written; only the inbox spills | Spilling layers needs external sorts and intersections |
| A slow join | The owner defers a slice with its residue, which a whole cell then shares | Predicting the work from walk counts, which reciprocal hubs inflate without bound |
| Tasks | Ranges are merged G to one. A cell takes one slice per owner of a start | Several ranges per attempt: a segment belongs to one range, so G segments each |

## Measurements

Single runs on a 32-core machine with a load average of 80 to 300, so wall times say nothing and CPU times are
inflated. Every answer was exact. Nodes have 1 thread and 512 MiB.

| Graph, G, nodes | Build | Search CPU, s | Search wire, GB | Peak RSS, MiB |
|---|---|--:|--:|--:|
| `powerlaw-30m`, 8, 32 | `join` | 56 | 4.85 | 285 |
| | First version | 178 | 4.90 | 192 |
| | Memory counted incrementally, three forward depths instead of five, groups 3.3 times as large | 125 | 5.18 | 206 |
| `powerlaw-300m`, 8, 32 | The same with the first group size | 862 | 47.6 | 429 |
| `regional-330m`, 11, 33, count only | Placed by hash | 638 | 46.9 | 417 |
| | Placed by community | 589 | 16.2 | 381 |
| `explosive-300m`, 8, 32 | | 923 | 65.1 | 444 |
| `hub-50m`, 8, 32 | | 159 | 8.0 | 279 |
| `bank_hubs 50000`, 8, 32 | | 2.9 | 0.07 | 82 |

- **Fixed costs per search** dominate small graphs. In the first version, `malloc` and summing a search's memory after
  each record took about a fifth of the CPU time. Larger groups cut that, but their sides meet by chance, which costs
  bytes and the separation of starts. The three changes were not measured separately.
- **Attempts were mostly filling and draining:** 12 to 25 supersteps each, where a batch needs 12. A cell now gets
  three quanta, and its flags travel with the round's last packets instead of in a reduction of their own.
- **Wrong guess:** 5 ns a key. The profile is flat: rows, filters and sorts each take about a tenth. A layer waits
  several supersteps between its passes, so unlike in the kernel it has probably left the cache each time.
- **Failed test design.** A graph whose start reached one block of 3M edges at 14 depths (k = 16, 16 MiB a worker) did not
  finish in five minutes. Dividing one position shrinks only one of those layers, so slices multiply. Spilling the inner
  layers until they are unblocked should solve it, and is not built.

## The planner's constants

1.2 against 0.5 CPU microseconds per edge follow the ratio on `powerlaw-30m`; their scale, and the reference speed of the
sort, are estimates for an idle machine. 170 bytes per remote edge is from the runs without placement. Nothing was
measured on separate machines or at a large G, where the filters of `join` cost more.

**Wrong choice.** On the busy local machine the planner first chose `dfs` for `regional-330m`: waits for a core looked like
waits for a link. Nodes on one host now count as having a fast link. On separate machines other waits still lower the
estimate. The three searches of that graph by `dfs` took 128 to 133 s and kept under 5 cores busy, against 17 for
`powerlaw-300m`; how much of that is the machine's load is not known. The planner assumes that a cell uses 60% of its cores.
