# Roofline

`powerlaw-300m` on 32 local nodes of one thread and 512 MiB, G = 8, on an idle 32-vCPU virtual machine whose disk synced
1.7 GB/s in an earlier test. The measured figures are medians of three runs of 98bdec4, alternating with ac74320:
`/proc/stat`, the loopback counters and `/proc/diskstats`, sampled every 40 ms and cut at the phase times of the status.
The floors are estimates. R is 432 s.

| Phase | Seconds | Core-seconds | Wire | Disk | Floor, s | Gap, s | ac74320: seconds, core-seconds, wire, disk |
|---|--:|--:|--:|--:|--:|--:|---|
| Ingest | 2.9 | 68 | 6.4 GB | 2.1 GB | 1.2 | 1.7 | 3.7, 94, 6.4 GB, 2.1 GB |
| SCC | 0.8 | 18 | 1.6 GB | 0.3 GB | 0.2 | 0.6 | 0.8, 18, 1.6 GB, 0.3 GB |
| Partition | 2.6 | 43 | 6.2 GB | 4.1 GB | 2.4 | 0.2 | 2.7, 48, 7.8 GB, 4.1 GB |
| Search | 24.1 | 722 | 53.3 GB | 4.7 GB | 13.5 | 10.6 | 34.4, 857, 60.7 GB, 5.9 GB |

| Phase | Floor | Derivation | Limit now |
|---|---|---|---|
| Ingest | 37 core-s (1.2 s); 5.7 GB wire; 2.1 GB disk (1.2 s) | 7.4 GB of CSV at an assumed 200 MB/s a core; two 8-byte IDs per edge shuffled once, and one replica of the 1 GB of shards | CPU, 74% busy |
| SCC | 6 core-s (0.2 s); 0.3 GB disk | Two passes over 303M edges at 10 ns each; two copies of the table | Rounds, 69% busy |
| Partition | 9 core-s; 4.1 GB disk (2.4 s); 4.1 GB wire | Each edge in both directions, in two synced copies; three passes at 10 ns | The disk, at 1.6 GB/s |
| Search | 432 core-s (13.5 s); 4.5 GB disk; 8 GB wire plus the remote rows | R; two copies of the segments; one replica of them, and two more of each partition | CPU, 94% busy |

The floors add up to 17.3 s, against 30.4 s. The search's 10.6 s divide as follows:

| Part | Seconds | Evidence |
|---|--:|---|
| Work that the reference does not do: copying rows, encoding, account IDs | 2.3 | Two nodes at G = 1 search in 505 core-seconds |
| Remote rows: system calls, filters, fingerprints | 6.8 | 722 core-seconds at G = 8 |
| Idle cores, loading of partitions included | 1.5 | 6%; it was 22% in ac74320 |

## What the changes gained

| Commit | What it adds | Job | Node CPU | Wire |
|---|---|---|--:|--:|
| `baseline` | | 48.1, 48.1, 55.2, 55.6 s | 1,100 to 1,272 s | 92 GB |
| bfe7596 | Bottom-up last hops, prefetched filters | 45.7, 49.5 s | 1,141 s | 92 GB |
| 08bcf1c | A filter with the last fetch; shared inner rounds | 39.3, 45.1 s | 973 s | 77 GB |
| fb8adea | Huge pages for offsets; larger exchange batches | 37.5, 37.9, 39.2 s | 912 s | 76 GB |

Each row is a group of commits, and only the first and last alternated on one machine, so no single change's gain is
isolated here. The gain of bfe7596 is within the noise on this graph.

The next rows are from different machines, whose speed differs by up to 15%. Only rows in one group alternated.
`search-data-flow.md`, `heavy-starts.md` and `output-path.md` have the gains of single changes in one process.

| Group | Commit | What it adds | Job, s | Search CPU, s | Search wire, GB |
|---|---|---|---|---|---|
| 1 | 8ad0550 | Vector kernels, scans of heavy starts, cores per node, bit-field segments | 28.5, 25.9 | 652, 581 | 55.6, 55.0 |
| 1 | bb6d393 | Fingerprints | 27.7, 27.3 | 651, 638 | 52.3, 52.1 |
| 2 | 42dff3d | Fuller rounds; the memory reserve below | 29.6, 27.9, 27.1 | 690, 651, 629 | 53.1, 52.9, 52.5 |
| 2 | 98bdec4's change on 42dff3d | No huge page beyond an array's end | 28.1, 27.8, 29.5 | 660, 648, 665 | 52.9, 52.5, 54.9 |

## Peak RSS above the limit

The partition sweep found it: at 6 partitions, which the planner accepts, the workers use their whole shares, and nodes
of 512 MiB peaked at 523 to 538 MiB. Nodes of 256 MiB peaked at 255. At its peak such a node had 330 MiB of partition, 47 MiB
of code pages (40 are planned, with stacks and allocator), and a heap of 85 to 100 MiB of which 8 to 58 were free.

| Change | G = 6, 512 MiB | G = 16, 256 MiB | Cost |
|---|--:|--:|---|
| None | 531, 538 | 254, 252 | |
| Keep a quarter of the free memory, at most 32 MiB, out of a join's shares (42dff3d) | 512 | 240 | Search bytes: 10% more at G = 6, 3% at G = 16, about 1% at G = 8 |
| Unmap the rest of an array's last huge page (98bdec4) | 507 | 252 | None measured |
| Both, on the idle machine | 477, 483 | 234 to 244 | |

**Wrong guess:** that answers and fragmentation were all of it. The reserve alone left no margin. Each large array of a
partition was also resident up to the next 2 MiB, which no budget counted. Not tried: a larger fixed overhead, which
would refuse graphs that fit today.

## Missed targets

| Target | Measured | Tried | Next |
|---|---|---|---|
| 45 GB in the search | 53 GB | Filters, fingerprints and fuller rounds took it from 77 GB (`search-data-flow.md`). G = 6 moves more, 56 GB: its workers have less memory | About 6 GB load partitions and copy segments. Sorted, delta-coded sets are estimated to save a quarter of the rows' bytes for half as much CPU time again. Hedged queries cost about 2 GB after a failure (`failure-detection.md`); not measured without one |
| Two nodes in 20.3 s | 21.0, 21.4, 19.2 s at 83f164f; 20.7, 19.2, 19.2 s on another machine just before it; 22.7 to 23.6 s at 98bdec4 | Cache-sized rounds and more passes in ingest (`large-nodes.md`) | The sync of the pieces idles the cores for 1.1 s. Smaller output blocks gain 0.8 s for 16% more stored bytes |
| `explosive` in 50.9 s | 42.9 to 54.0 s | In the slow runs the nodes are 83% to 87% busy, against 93% to 95% | Find whether the idle time is a tail of heavy starts or the host |
| Parquet no slower than CSV | 2% slower, within the noise | Ingest takes 0.37 against 0.34 s, since plain text has a fast path | Compare on 300M edges, where ingest is measurable |

## Other observations

- `dfs` on `explosive-300m` regressed: 237 s and 683 GB in the search at 8ad0550, against 202 s and 464 GB recorded for
  the previous release. After the fix (`dfs-traffic.md`) the job takes 100 s and 218 GB on an idle machine, and
  `powerlaw-300m` 42.5 s instead of 63; one run each.
- A coordinator failure added 5.8 to 7.7 s, and now 0.2 to 2.5 s: see `coordinator-election.md` and `failure-detection.md`.
- At G = 12 on 32 nodes, some partitions have two replicas and others three, and the busiest node has 1.2 to 1.3 times the
  mean CPU time. The planner avoids such counts. That was measured before each partition had a hedge budget.
- At G = 256 on 512 local nodes the search sends 1.14 times the bytes of G = 16, but uses 4.1 times the CPU time, and its
  busiest node has 8 times the mean.
- The worst lookup with a node killed took 1.2 s in the run of 8ad0550, and 97 ms in that of 98bdec4.

## After the kernel and the task pipeline

65aa3a7 against c945caa, medians of three alternating runs of the same job. R is no floor: a shared-memory prototype
searches in a sixth of it, from which 100 to 130 core-seconds were estimated for 8 partitions, before sockets and output.

| Phase | c945caa | Now | Floor |
|---|--:|--:|--:|
| Ingest | 2.8 s | 2.3 s | 1.2 s |
| SCC | 0.8 s | 0.8 s | 0.2 s |
| Partition | 3.0 s | 2.9 s | Below 2.4 s, now that pieces are bit-packed |
| Search | 22.8 s, 689 core-seconds | 17.8 s, 521 | 3.1 to 4.1 s, plus sockets and output |
| Search on two nodes, one partition | 14.6 s, 426 | 13.2 s, 387 | The same, plus output |

Remote rows now add 134 core-seconds instead of 263. The local work hardly fell on this machine.

**Wrong guess:** that gains measured with a few threads on a processor with AVX-512 would carry over. There, one process
searches the whole graph at one partition in 207 CPU seconds, or 246 with AVX2 only. The timed machine has AVX2, runs 32
threads and takes 387. Memory bandwidth is the suspect, since every row costs two cache lines; no profile was taken there.

| Observation | Next |
|---|---|
| The three heaviest start vertices take 29% of the CPU time; with 256 MiB they read their rows in ever more slices | Spill the outermost layers by class once, instead of fetching them per slice |
| Clearing fresh pages is 11% to 16% of the profile, and up to 44% of ingest | Keep a worker's large arrays between tasks |
| Sorting 64-bit edges is 10% with AVX2 | A radix pass on the class key, which is uniform |
| Each start vertex reads its rows in its own order | Sort the keys of a whole batch, so that a row is read once for all its searches |
| The Parquet export takes 9.0 s instead of 5.8 at the same CPU time | Probably fewer, larger segments: divide the parts by block |
| On two nodes the partition phase takes 4.1 s instead of 2.6 | Not profiled |

## After reversed slices and the new pairing

70b3376 against c945caa, medians of three alternating runs. The search takes 14.4 s instead of 24.1 on a machine with AVX2. On one
with AVX-512, 52d6fb8 takes 10.8 s instead of 18.5. A profile of the second, at 49709a3 and beside other work, in core-seconds:

| Part | Measured | Estimated floor | Limit |
|---|--:|--:|---|
| Locating, prefetching and reading 1.9e9 rows | 66 | 35 | Cache misses; ten ways to prefetch gained at most 8% |
| Filters, unpacking and sources | 55 | 25 | One scalar load per probe, and three passes |
| The operating system | 83 | 15 | Two copies of 50 GB, and wake-ups between cores |
| Pairing, accounts and blocks | about 40 | 18 | Every block repeats its inner accounts |
| Keys, packing, copies, allocation and loading | about 58 | 25 | Flat |
| All | 302 | 118 | Three times the release would be 176 |

The row reader takes a far larger share on the AVX2 machine. Dropped prefetches are the suspect, so each row is now prefetched
twice. That gained 7% in a microbenchmark on 400 machines with AVX-512; its gain on the other processor was not isolated.
Plain loads instead of prefetches took 1.8 times as long, and skipping the second line of a short row 1.1 times.

Next, in order of expected gain: fewer wake-ups per answer; sorted fingerprints for the side that is sent whole; a rank order by
residual degrees; and, for the phases before the search, not syncing recomputable pieces, which alone takes 2.1 s.
The Parquet export grew from 6.7 to 8.1 GB, and the cause was not looked for.
