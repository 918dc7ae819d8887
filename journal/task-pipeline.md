# Tasks instead of attempts for ingest and partition

## Problem

A thread, a worker, a shard and an exchange peer were one thing, and an attempt was all or nothing. On 400 machines,
seven aborted ingests took 220 of 852 s. On 22 machines, one cut link of 231 kept an 8 s ingest from finishing, and so did
one kill every 3 s. The streams could not be replayed: their codecs kept state, and replies matched by position.

## Decisions

[docs/internals/pipeline.md](../docs/internals/pipeline.md) describes the result. The alternatives in this table were rejected by reasoning,
and not built.

| Question | Chosen | Alternative, and why not |
|---|---|---|
| Unit of transfer | One pull per consumer task and producing node | One per pair of tasks is 10 million messages a stage with 3,200 tasks; this is 1.3 million |
| Order of delivery | By producer, merged from one stream per node | In order of arrival, every task would have to sort to be deterministic, and codecs could keep no state |
| An input is lost | The consumer fails and is queued again | A consumer that waits holds the memory that the recomputation needs |
| The stored plan | The run's ID and three numbers about the cluster | The stages are a pure function of those, so no task is committed to etcd |
| Adoption | Stage IDs hash the plans and the checksums of earlier chunks | With the stage's index alone, the model mixes two versions of a rewritten file after a failover (`BUG_ADOPTION_WITHOUT_LINEAGE`) |
| Skew in memory | A task runs again with twice the memory | Multi-pass code in every task |
| A second copy of chunks | None | It doubles the bytes, which are the budget on real links. The price: a lost machine's node-local files must be read again, until ingest commits |

## What the tests changed

| Observation | Cause | Change |
|---|---|---|
| In the simulator, partition did not finish during 20 restarts of one node, 0.9 s apart | The node got its share of each recomputation, whose chain of stages took longer than 0.9 s | A node gets no tasks after its second outage |
| With a different worker killed every 3 s, ingest of 300M edges took 42 s instead of 17 | Tasks took about 3 s, and each kill failed every running one | After two restarts, outputs also go to files and readers wait for the source. With a kill every 0.8 s, ingest of 50M edges then took 8.9 s instead of 5.6 |
| Five cut pairs raised ingest of 30M edges from 1.6 to 7.4 s, and partition from 1.1 to 7.1 s | Speculation cancelled a task after 1 s, but finding a relay took 1.5 s | The probe ends after 0.75 s |
| A node with two cut links was excluded as a slow sender | The probe of a relayed route ended at the relay, which was cut off too; and the wait counted against the source | Probes go end to end, and a change of route resets the lag |
| Warnings named five healthy nodes | Each had lost a speculation while it waited about 1 s for a faulty peer | Only a loss after 3 s, or a task that ignores its cancellation, names a node |
| A node at 10 Mbit/s was found, and the job still had not left the SCC phase after 90 s | Its exclusion ended after 30 s | It lasts for the job, unless the job stalls |
| On 200 local nodes, 30M edges took 35 to 38 CPU seconds at k = 2, against 25 to 26 before | 114 tasks on 114 nodes pull from one another in every shuffle; the exchange had forwarded along a grid | The task count allows for the cost of a pull, which gives about 45 |

## Faults

`hub-50m` at k = 3 with shared input, on 8 nodes of 1 thread and 1 GiB in network namespaces, with TLS. One run each, all
with the same digests and with one run of each of the two phases. The machine had a load average of 350 to 450 on 32 cores, so the
times show only that no fault is catastrophic. Under that load the CPU detector also named up to three nodes that had no injected fault.

| Fault | Seconds | The faulty node's `warning` |
|---|--:|---|
| None, three runs | 20, 26, 41 | |
| Sends at 10 Mbit/s | 23 | it sends much more slowly than the other nodes |
| Hung input mount | 23 | a cancelled task of ingest.read hangs |
| Missing input mount | 32 | the input file is missing |
| Hung data disk | 35 | a cancelled task of ingest.number hangs; also `disk_fault` |
| Limit of 8 descriptors | 37 | no response for 5000 ms. In another run: Too many open files |
| One worker killed every 3 s | 26 | the peer closed the connection |
| Five pairs cut | 26 | |
| Coordinator killed in ingest and in partition | 46 | |
| One node stopped for two thirds of the time | 42 | None |

## Speed

`powerlaw-300m` on 32 local nodes of 1 thread and 512 MiB, beside other load, with the first versions of both phases:

| Data directories | Ingest | Partition | Of that, the two stages that write blobs |
|---|--:|--:|--:|
| One shared disk | 3.2 s | 3.7 s | 1.8 + 2.4 s |
| tmpfs | 2.0 s | 2.0 s | 0.6 + 0.8 s |

A stage of 128 tasks that do almost nothing takes 13 ms. A job of a few edges spends 10 to 20 ms in ingest, against 20 to
50 ms before. Half of the CPU time on tmpfs is the kernel's, mostly page faults and the lock of the page lists; checksums of
chunks and blobs are 2.4%.

## Consumers wait after all

The table of decisions lets a consumer fail when an input is lost. With 16 tasks per node that wastes little. On 400 machines a
stage has about six per node, of which four run at once, so one loss would discard most of a stage. A consumer now waits and gets the
new locations. The objection, that it holds the memory which the recomputation needs, is met by evicting a waiting task only then.

This lets a reader outlast a recomputation, which permits a new mixture: a restarted node could serve the chunks of a
rewritten file before the coordinator had compared their checksum (`BUG_PUBLISHED_DIFFERENT_CHUNKS`). The command now carries the expected one.

`hub-50m` at k = 3 on 8 nodes with links of 150 Mbit/s, 8 tasks per node, one run each, beside other load:

| Ingest, partition in seconds | No fault | A coordinator kill at 50% | A silent loss at 80% |
|---|---|---|---|
| Consumers fail (a57970d) | 11.9, 11.1 | 12.0, 13.6 | 11.7, 17.5 |
| Consumers wait | 11.2, 10.5 | 10.7, 13.3 | 12.5, 16.8 |

At this size the times are equal within the noise, and the faults added 6 to 11% fewer bytes. The gain at 400 machines is calculated, not measured.

**The first version had a livelock**, which only separate machines showed. A restarted node reads its node-local files again, under its old
address. A pull for its first recomputed chunk also named later ones, failed for those, and was reported against the first, so the coordinator
discarded the new chunks: 639 times in 400 s. Every local test had shared input, with which the other nodes recompute. A failure now counts
only if the reader is not suspended and knows every move, and repeated recomputation no longer counts as progress.

Saving outputs after two restarts in a run was a hazard at that size too: two of ten power losses would have made 400 machines write
all their chunks. It now takes three within 15 s.

## What a coordinator kill still costs

`regional-3b` at k = 6 on 32 machines of 2 cores with node-local files, at 3b84099, one run with a kill in each phase. The status
answered again after 0.6 to 1.2 s. The rest is the loss of a worker:

| Phase | Added | Cause |
|---|--:|---|
| Ingest | 6.4 s | The restart, and reading the node's own files again. Only a second copy of the parsed input would avoid it |
| SCC | 8 s | The kill came at 5 s, before the first checkpoint, and the second attempt took 11 s instead of 8 |
| Partition | 2 s | The stages that were recomputed |

The SCC phase could survive if the coordinator ran no worker and its successor adopted the group. That needs the attempt in the job's
record, and workers that outlive their epoch; it was not built.

## 400 machines, simulated

Every command listed all producers of every input, about 9 KB per input on 400 nodes, and the scheduler sorted and scanned all runnable
tasks after each reply. The locations now go to a node once per stage, and each node has a queue. Ingest of 1 TB:

| Threads per node | Tasks of a shuffle | Commands of that stage | Calculated for the earlier commands |
|--:|--:|--:|--:|
| 2 | 2,400 | 4.2 to 5.0 MB | 23 to 27 MB |
| 64 | 4,281 | 6.7 to 6.9 MB | 63 to 64 MB |

Starting a task then took the coordinator about 40 us at -O1, nearly all of it for locating the inputs once per node; that is now cached too.
The command that starts the SCC phase still lists every worker: 21 MB in all with 64 threads.
