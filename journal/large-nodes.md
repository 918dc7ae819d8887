# Two large nodes

## Problem

Two nodes of 16 threads should run `powerlaw-300m` in 1.5 R/32 = 20.3 s, and took 22.7 to 23.6 s. The suspect was the idle
time before the search. A timeline of `/proc/stat` and `/proc/diskstats` at 100 ms, on an idle 32-vCPU machine with AVX2:

| Interval | Seconds | Busy cores | Limit |
|---|--:|--:|---|
| Ingest, first shuffle | 1.2 | 25 to 31 | CPU; dictionary lookups are 20 of ingest's 67 core-seconds |
| Ingest, second shuffle | 1.7 | 11 to 27 | A barrier in each pass |
| Ingest, last sync | 0.2 | 4 | Disk |
| SCC | 0.8 | 14 to 27, then 7 | Rounds, then the disk |
| Partition, computing | 1.2 | 14 to 31 | CPU |
| Partition, sync | 1.1 | 5 | Disk, at 3.5 GB/s |
| Loading | 0.3 | 12 to 27 | Mostly system time |
| Search | 15 to 19 | 26 to 31, and 23 to 26 in the last second | Memory latency |

**Wrong guess:** that the early phases had 3 s to give. Their longest gap is the disk's floor for 4.1 GB of pieces. The
search has four fifths of the CPU time, and with one partition it still paid for a design made for remote rows.

## The search with one partition

CPU time of a sample of the starts from 3,000 on, in one process with 32 threads and AVX-512. Five alternating runs each;
every run had the same cycle digest. These starts are a little over half of the search.

| Step, each on top of the one before | Relative CPU time | Kept |
|---|--:|---|
| Rounds of 3 MiB, sized for messages | 1 | |
| Rounds of 512 KiB | 0.895 | |
| Rounds of 128 KiB, which stay in the second-level cache (32 KiB: 0.851) | 0.853 | yes |
| Decode a layer's consecutive rows as one row | 0.834 | yes |
| Copy an unfiltered prefix as bytes, without compressing and repacking it | 0.808 | yes, at any G |
| Pack keys and read row lengths with the state in registers (two changes, measured together) | 0.750 | yes |
| Also prefetch the second offset of a row | 0.740 | no: within the noise |
| Prefetch offsets one chunk ahead; and rows as well | 0.734; 0.739 | no |
| Prefetch rows into the second-level cache only; as non-temporal | 0.777; 0.739 | no |

On 6 threads:

- With AVX2, copying 16 neighbors a step instead of 8 took the copy's gain from 3.4% to 5.4%.
- **Wrong guess:** that a row should prefetch only the cache lines that it covers. That cost 30% more, also with a masked
  load of the row's own bytes. Prefetching two lines instead of three cost 11% more.

A third of the time of these starts, or more, still waits for a row's offset and first bytes.

## Allocator locks

Thirty-two workers share a node's 16 arenas, and a worker that sleeps on an arena's lock keeps its compute slot. In the
last 3 s of the search that was the most frequent context switch: 27,000 times with small rounds.

| Option | Measured | Kept |
|---|---|---|
| Keep the key buffer between rounds, and tune no fingerprints for one partition | 26,000 waits | no |
| The same, and reserve a chunk's searches | CPU time on 6 threads: at most 1.4% for each and 2.7% for all three, where equal builds differ by 1.1% | no |
| 256 arenas | The waits left the eight most frequent causes | no |
| 61 arenas | Cores 92.4% to 93.3% busy in the search instead of 91.5% to 91.9%; no gain in the job's time (below) | no |

## Ingest, SCC and partition

Jobs stopped at the start of the search, two alternating runs each. Times are in seconds.

| Change | Ingest | Partition | Kept |
|---|---|---|---|
| None | 2.80, 2.81 | 2.60, 2.43 | |
| Up to eight passes in the second shuffle instead of four | 2.52, 2.48 | 2.38, 2.62 | yes |
| A write queue of 96 MiB instead of 24, which 32 writers can overflow | 2.74, 2.71 | 2.42, 2.61 | no |
| The same with 32 disk threads instead of 8 | 2.82, 2.82 | 2.56, 2.59 | no |
| Reuse freed array mappings instead of unmapping them | 2.85, 2.75 | 2.37, 2.42 | no: peak RSS rose from 2.4 to 4.0 GB |

**Wrong guess:** page faults. On a machine whose hypervisor takes free pages back, zeroing pages was 76 of the job's 610
core-seconds. On one that keeps its memory it was under 3 core-seconds before the search.

Not built:

- Writing the out-edges while the in-edges travel, or building the pieces in two passes. The timeline bounds the gain by
  0.3 s; the first changes the rounds on the wire, and the second scans every edge twice.
- Starting the search while the pieces sync. It would hide 1.1 s, but tasks would run on a graph that is not committed.

## Result

Whole jobs in three alternating rounds on an idle machine, every answer checked. Times are in seconds. The new builds
still had the three allocation changes that were then dropped.

| Build | `two-nodes` | Its search | Its segments | `nightly` |
|---|---|---|--:|---|
| Before | 21.9, 20.6, 21.9 | 16.1, 14.6, 15.7 | 2.12 GB | 27.9, 26.0, 26.6 |
| **After** | 20.7, 19.2, 19.2 | 14.7, 13.2, 13.5 | 2.12 GB | 26.7, 26.1, 30.8 |
| After, with 61 arenas | 19.2, 20.1, 20.4 | 13.3, 14.1, 14.1 | 2.12 GB | |
| The same, with blocks of a quarter of the size | 18.1, 19.0, 19.6 | 12.7, 13.2, 13.3 | 2.46 GB | |

The median meets the target, and one run in three does not. This machine ran the old build about 1.5 s faster than the one
that gave the figures at the top, and R was not measured on it. The slow run of `nightly` used 19% more CPU time than the
other two. Smaller blocks gain about 0.8 s for 16% more stored bytes; they were not adopted, because every reader pays for
those bytes.
