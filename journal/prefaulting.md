# Touching memory in idle time

## The problem

In `partition.build` on 131 machines, about half of them stayed 97% busy for 5 s while the others were half idle. They were ordinary machines in `read` and in the SCC phase, and sent no more bytes.

| Core seconds of a machine | Own code | Own system time | Tunnel and kernel threads | Stolen |
|---|--:|--:|--:|--:|
| `partition.build`, a busy machine | 0.9 | 2.4 | 3.8 | 1.1 |
| The same, another machine | 0.9 | 0.9 | 2.4 | 0.1 |
| Loading, the first kind; the second | 2.1; 1.7 | 2.3; 1.1 | | |

The guests return pages that are free for 2 s to their hosts (`page-reuse.md`), and on some hosts the next touch costs about 2.6 s per GB. A node touches about 0.55 GB of page cache for its pieces, and grows
by 0.9 GB until its partition is loaded. The SCC phase and the small stages before that leave about 9 core seconds idle.

**Wrong guess:** that these machines had slower processors, and needed fewer tasks.

## The design

The coordinator tells each node the size that it will probably reach: 40 bytes per row of its share in ingest, and 80 per edge afterwards, up to three quarters of its memory. A thread of the class `SCHED_IDLE` touches fresh pages and puts
them into the allocator's cache. Before a write to a file, the node frees as many cached pages, which the kernel then uses for the page cache while the host still backs them.

An idle-class thread can be preempted for long. It therefore takes no mutex, and starts a page only while the machine has no more runnable threads than cores. Nodes under 1.5 GiB take no part.

| Alternative | Why not |
|---|---|
| Touching all memory at a node's start | An idle node would hold its whole limit, and it would not help the page cache |
| `O_DIRECT` for pieces | Loading would read them from the disk |
| Holding pieces in the process until the search has begun | The same number of fresh pages |
| Dropping the input's page cache | A repeated job, or another program, would read the files from the disk |
