# A slow replica exceeds its memory (open)

**Found by** a `join` on 400 machines of two cores: 130 partitions of 2.7 GB, three replicas each, 1,560 workers, and nodes of 4,005 MiB.

**How it showed.** The median peak resident size was 3,472 MiB. One node reached 4,289, and four more 3,867 to 3,978. That node lost half of its CPU time to its host, and
was a replica of the last unfinished partition, whose tasks up to 800 workers of other nodes ran. Its peak rose by 660 MiB in the last 25 s of the search, while it sent 33 to 115 MB/s.
The largest steps, 81 to 148 MiB in a second, came in seconds in which it had more CPU time than usual.

**Cause.** `AnswerBacklog` postpones queries while the unsent answers exceed a twentieth of the work memory, but forces one every 50 ms, so that a paused peer cannot block the others.
It does so whatever the answer's size, and also while the peers are reading. The backlog therefore grows whenever 20 answers exceed what the node sends in a second, up to one
answer for each worker. A fetch aims at 1 MiB for each remote partition, and in a stolen task one partition has most of it, so the answers grow with the partition count.

The reproduction had one `PartitionServer` with 3,700 MiB of work memory, so a limit of 185 MiB. Another process kept 400 row queries outstanding on 50 connections for 20 s,
through a proxy that passed 80 MB/s. Each case ran once. The figures are the growth of the server's peak resident size, in MiB:

| Answer | Forced every 50 ms | Never forced |
|--:|--:|--:|
| 1.1 MB | 289 | not run |
| 4.3 MB | 327, still rising | 215 |
| 12.8 MB | 3,749 | 259 |

The 400 machines recorded neither the sizes of the answers nor the backlog, so this cause fits their samples but was not observed there. Two more gaps may have contributed:

- `handle_query` limits the queued queries to 8,192 a thread, but not their bytes.
- The server does not learn of a cancellation. It still answers the queries of hedges and attempts that lost, of which that search had about 350 attempts.

By reading, the connections explain less: each holds up to about 512 KiB of ciphertext, and only while its socket is full.

**Options.** None was tried, because each changes how a replica behaves beside a paused peer or on a node of 128 MiB, where one answer can exceed the limit.

| Option | Risk |
|---|---|
| Never force, or not above twice the limit | A paused peer blocks all queries until its connection closes |
| Lengthen the interval with the last forced answer's size | It assumes a rate of the network, and still has no bound |
| Force only if no answer was released in the interval | Connections take turns, so large answers all end late, and seconds pass without a release |
| Count only the answers of connections that make progress, and never force | The most promising. The transport must report progress to the backlog, and paused peers need a bound of their own |
| Refuse queries above a limit in bytes | An attempt fails after five refusals by each replica, so an overload would become a loop of retries |
| Limit a fetch's bytes for one partition | More rounds in stolen tasks. The bound still grows with the worker count |

**Tests.** `AnswerBacklogTest.KnownIssueForcedAnswersAreBounded` and `PartitionServerTest.KnownIssueQueuedQueriesFitTheMemory` each assert a bound inside
`EXPECT_NONFATAL_FAILURE`, so they fail once it holds.
