# Why the cells of dfs wait

## Problem

On 131 machines of 2 cores, the search of `regional-4b` by `dfs` in two phases took 79 s, against 35 s for `join`. It sent a third of the bytes,
but the cores were 56% idle and the mean packet had 7 KB ([two-phase-search.md](two-phase-search.md)). Supersteps were not logged, so the cause was a guess:
strict lockstep, short attempts, and a local phase that was used up before the waits began.

## A model first

A simulation of 131 nodes with speeds from 0.62 to 1.3, a round trip of 20 ms and 13 s of work per core ranked the designs. A lane is a pipeline that one
worker runs in turn with its others, so two lanes are one superstep of slack. The work of a worker in a superstep varied by a log-normal factor with sigma 0.25.
It is a model and no measurement.

| Cells, lanes; attempts | Slots in order of arrival, s | Strict priority by age | Time slices | Short steps first |
|---|--:|--:|--:|--:|
| 4, 1; 24 | 28.1 | 28.2 | 23.1 | 22.1 |
| 4, 1; 4 | 18.9 | 25.1 | 20.0 | 19.0 |
| 6, 1; 24 | 24.1 | 27.0 | 21.3 | 20.8 |
| 2, 2; 24 | 39.7 | 39.4 | 38.1 | 39.0 |
| 2, 2; 2 | 23.3 | 24.5 | 23.2 | 22.1 |
| 4, 2; 24 | 31.1 | 33.2 | 28.2 | 29.6 |
| 4, 2; 4 | 19.1 | 24.2 | 19.2 | 18.6 |

- **Slack was not built.** With equal memory, a second lane was never better than a second cell, and it doubles the supersteps that fill and drain an attempt.
  Cells already are independent pipelines, and they can also be spread over unequal machines.
- **Attempts that span ranges were not built.** With time slices they would gain about an eighth, and a failure would cost more.
- **The local phase is not paced.** It has the lowest priority, so running it early delays no cell. The search ends when the crossing phase does.
- **Wrong guess:** that strict priority for the oldest attempt would drain attempts fastest. It was the worst policy with long attempts.

## The first changes

| Change | Reason |
|---|---|
| Cell workers share the compute slots by time slices of 20 ms, and preempt when they wake | A nearly empty superstep waited twice for a slot behind the full superstep of another cell |
| Three cells per thread if the memory allows, and their number is rounded instead of truncated | 126 usable nodes had run three cells, not four |
| A batch holds credit only for the four supersteps of its outermost layers | Batches then start in bursts, with one for each home, and the outermost layers of a burst travel in one message per peer |
| A complete round returns its credit and confirms its packets | Each attempt had ended with a probe and a ping to all 130 peers, and each large round sent credit reports |
| A list reserves memory only within a share of the total | Thousands of small lists had reserved more than the limit, and each spilled to a file of its own |
| A worker that lacks memory frees outermost layers and reads them again | It had discarded the youngest batches, which hold nearly nothing, and so mostly all of them |
| Lookups in the cut index prefetch in groups of 64 | Three quarters of their time was two cache misses |
| The cut index is built while its partition loads, on two threads | Cells waited 1 to 4 s for it |

One cell of 131 workers in one process, on a lift with 100,000 vertices a partition and 14 MiB a worker, had these counts. All digests were equal.

| Indexes of the start vertices | Bursts: MB, supersteps | Also eviction, with 39% more memory for batches |
|---|---|---|
| 0 to 4 | 916, 35 | 764, 29 |
| 4 to 16 | 569, 31 | 543, 27 |
| 16 to 64 | 1,065, 43 | 1,021, 35 |
| 64 to 256 | 1,923, 104 | 1,695, 47 |

Before the bursts, the first row took 779 MB and 52 supersteps with 16 MiB. For light start vertices, the slowest worker of each superstep now computes 1.3 times the mean.
Prefetching took the lookups from 4.3 to 2.2 of about 29 CPU seconds at G = 61.

## On 131 machines they gained little

With the first five changes, the search took **74 s**, with 52% idle and packets of 10 KB. With half as many ranges it took 65 s. Both were exact. This time
the `supersteps` lines showed why.

| Sum over the supersteps of 32 attempts | Seconds |
|---|--:|
| Elapsed | 237 |
| The steps of the slowest worker of each superstep | 208 |
| Of the 3rd, 9th and 17th slowest | 135, 88, 68 |
| Of the median worker | 32 |

- **Wrong guess:** that machines differ by a factor of 2. Their CPU time for equal work did (0.65 to 1.7 times the mean), but at any moment about a dozen also lost half of their
  busy time to the hypervisor. Those were saturated while all others idled, and the set changed over tens of seconds. They had run 50 to 90% of the usual number of workers.
  No amount of slack helps against a worker that is always too slow, and a worker on such a machine is slow even if it is the only one.
- A machine that loaded a further replica was the slowest for some seconds too.
- **About a quarter of the attempts did little or nothing.** A home counted the edges that survive by chance as waste, as if hubs had caused them. It then ended the attempt and preferred
  the path search, which the next attempt ran for 0.5 to 2 s while its cell waited, and gave up. Only `join` had credited its layers against that count.
- Once, all cells stood for 6.9 s in one superstep, while one link was relayed.

## The second changes

Cells now give contended machines no replica and no worker, and weight the others by their present share of CPU time. Cells credit their layers as `join` does.

## Failed, or open

- **The heaviest start vertices with little memory.** With 0.75 bytes of a worker's memory per edge of a partition, as is expected at the full size, the two heaviest start vertices of each of 24 homes took 820 supersteps,
  86 CPU seconds and 2,045 MB. With 13 times the memory they took 21, 22 s and 321 MB, and in one phase with the small memory 547, 90 s (with the local cycles, which otherwise take 21 s) and 1,138 MB. The home stores its inner layers,
  so dividing the meeting vertices shrinks a slice only in part, and slices overflow again. Letting oversized slices of different homes run together made it worse: 6,983 MB against 3,694 at G = 61.
- **Credit from the memory of the batches.** I first gave the exchange 28% of it, after assuming that most keys of a layer are sent. Only a quarter are, and the usual windows hold a burst.

## The resulting rules

A node runs two workers per thread, or three in two phases if the memory allows. Each second, the coordinator matches the workers to the nodes so
that the highest load is least.

- A fast node takes up to one more worker per thread, if each keeps 128 MiB and 1.5 MiB per partition.
- A node that gets under half the usual CPU time, or whose hypervisor takes far more than the others' do, gets no worker unless that would cost over a quarter of the cells.
- A node with idle workers and free memory loads a partition whose replicas limit the cells.
- In two phases, batches start in bursts that fill the memory, so that all homes have equal work and messages are large. The local tasks compute only while cells wait or are broken.
