# Plain CSV: the listing, freed pages, and the bytes that remain

## Problem

On 131 machines of 2 cores, the ingest of `regional-4b` took 10.7 to 11.2 s in a cluster's first job. That is about 750 ns of core time per edge: 110 in user code, 135 in the kernel,
195 in the virtual network, and 300 idle. In one process the tasks take 70 ns, and no loop over 16. So faster loops can gain little, and I looked at the rest.

## Changes

**The listing hashes on several threads.** A node-local job reads all its input once before its first task, for the content hashes, and did so on one thread: 0.7 to 1.0 s on those machines.
For 780 MB on a busy 32-vCPU machine, the time from the submission to the frozen input fell from 332 to 158 ms, in one run each.

**Freed pages stay longer on a larger node.** The resident size fell from 1,021 to 584 MiB during the SCC phase, which outlasted the 3 s of [page reuse](page-reuse.md), and rose again in the partition phase.
A second job, whose nodes still had their pages, spent 9% of ingest in the kernel instead of 18%. The time is now one second per 128 MiB of `--node-memory`. Its gain was not measured by itself.

## Not built

An edge sends 17 bytes: 4.7 for its source, 0.9 for that number, 5 for its target, 2 for the source's number again, and 3.3 for the shard's copy. All rows are calculated.

| Option | Saves | Why not |
|---|--:|---|
| A shard function `(id + hash(id / S)) mod S`, so that only `id / S` travels | 1.9 bytes, or 2.4 in bit fields | About 0.4 s of 60, for a second shard function in every stored component table |
| With it, an order hash that can be inverted | 1 more | The same |
| Inverting today's order hash modulo a Fibonacci number | 0.8 | It keeps the formats, but costs half as much CPU time as the bytes do |
| Targets sorted by value | 0 | The numbers of the sources lose their order, and grow by as much |
| Touching pages on an idle-priority thread | Up to 1 s | Such a thread can be descheduled while it holds the address space's lock, and it needs an estimate of the job's peak |
