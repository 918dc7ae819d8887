# Reusing the pages of freed arrays

## Problem

The kernel's clearing of fresh pages was up to 44% of the CPU time of ingest and partition, and 52% in one profile of
`powerlaw-300m`. Every array of 4 MiB or more was mapped anew. All figures are from a 32-vCPU virtual machine at a load
average of 20 to 140, so page counts are given where they exist: CPU times of equal runs differed by a third.

## Options

| Option | Verdict |
|---|---|
| Cache whole mappings by size | Not built: one phase frees many small batches, and the next needs a few large arrays |
| One arena with first fit | Not built: growth would copy |
| Attach pages as an array's size grows | Not built: it would overwrite what callers store beyond the size |
| Touch all memory when a node starts | Not built: it only moves the cost, and an idle node would hold its whole limit |
| **Move cached extents into a new mapping with `mremap`** | Chosen. Any freed pages serve any request |

## What each step gained

| Step | Measure | Before | After |
|---|---|--:|--:|
| A cache for 250 ms | Huge pages cleared by `powerlaw-30m`, k = 6, on 4 nodes | 2,786 MiB | 1,354 MiB |
| 3 s instead | The same | 1,354 MiB | 896 MiB |
| 3 s, and the heap's trim at the end of a phase deferred likewise | Huge and small pages of `hub-50m`, k = 2, on 6 nodes | 2,056 + 1,200 MiB | 1,236 + 528 MiB |
| A small fault before the first huge one | `ingest.read` of `powerlaw-300m` on 2 nodes of 16 threads | 2.3, 2.6, 3.9 s | 1.5, 1.9 s |

The trim had also stopped all 32 local nodes for about 0.1 s after ingest and again after the SCC phase.

With 16 threads a node used half as many cores whenever it touched fresh memory. The likely cause: the first fault in a
new memory area falls back to the lock of the whole address space if a writer is active, holds it while a huge page is
cleared, and so makes the next writer wait.

## Wrong guesses

- **That clearing was the cost.** Halving the cleared bytes changed the CPU time by less than the noise. In equal runs the
  clearing took 0.1 to 4.4 CPU seconds. The guest returns pages that are free for 2 s to its host, and the first touch
  afterwards costs 1 to 6 ns a byte. So the cost follows a job's peak footprint, which no cache lowers.
- **That a longer retention is always better.** At first 3 s raised the peak RSS from 325 to 411 MiB: arrays that reserve
  more than they fill took cached pages, while others faulted. Buckets now grow by slabs, a last partial page is reused
  only if half of it is needed, and a small array that is enlarged for huge pages takes one.

A reservation that is never filled can still hold cached pages that no budget counts. It gets none once all mappings
together reach the limit. `hub-50m` on 6 nodes of 256 MiB peaked at 240 MiB before, and at 242 now.
