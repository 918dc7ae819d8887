# Roofline

`powerlaw-300m` on 32 local nodes of one thread and 512 MiB, G = 8, on an idle 32-vCPU virtual machine whose disk syncs
1.7 GB/s. The measured figures are medians of three runs of fb8adea: `/proc/stat`, the loopback counters and
`/proc/diskstats`, sampled every 50 ms and cut at the phase times of the status. The floors are estimates.

| Phase | Seconds | Core-seconds | Wire | Disk | Baseline: seconds, core-seconds, wire |
|---|--:|--:|--:|--:|---|
| Ingest | 3.7 | 88 | 6.4 GB | 2.1 GB | 3.9, 93, 6.4 GB |
| SCC | 0.8 | 16 | 1.6 GB | 0.3 GB | 0.9, 18, 1.6 GB |
| Partition | 2.7 | 44 | 7.7 GB | 4.1 GB | 3.3, 61, 7.7 GB |
| Search | 30.6 | 780 | 60.8 GB | 5.8 GB | 40.0, 935, 77.3 GB |

| Phase | Floor | Derivation | Limit now |
|---|---|---|---|
| Ingest | 37 core-s (1.2 s); 5.7 GB wire; 2.1 GB disk (1.2 s) | 7.4 GB of CSV at an assumed 200 MB/s a core; two 8-byte IDs per edge shuffled once, and one replica of the 1 GB of shards | CPU, 74% busy |
| SCC | 6 core-s (0.2 s); 0.3 GB disk | Two passes over 303M edges at 10 ns each; two copies of the table | Rounds, 62% busy |
| Partition | 9 core-s; 4.1 GB disk (2.4 s); 4.1 GB wire | Each edge in both directions, in two synced copies; three passes at 10 ns | The disk, at 1.5 GB/s |
| Search | 423 core-s (13.2 s); 5.6 GB disk; 9 GB wire plus the remote rows | R; two copies of the segments; one replica of them, and two more of each partition. `search-data-flow.md` estimates 38 to 56 GB of rows and requests for the designs considered | CPU, and 20% idle |

The floors add up to 17 s, against 37.9 s measured. The search holds 17 s of the 21 s between them:

| Part | Seconds | Evidence |
|---|--:|---|
| Work that the reference does not do: copying rows, encoding, account IDs | about 4 | Two nodes at G = 1 search in 17.4 s, 94% busy |
| Remote rows: system calls, wake-ups, filters | about 7 | 780 core-seconds at G = 8; the kernel is 23% of the job's profile, and 10% is wake-ups |
| Idle cores | about 6 | 20 to 26% throughout the search, with no tail; 6% at G = 1 |

In the profile of bfe7596, `answer_rows` has 29% of the job's samples, and no other function more than 4.1%.

## What the changes gained

| Commit | What it adds | Job | Node CPU | Wire |
|---|---|---|--:|--:|
| `baseline` | | 48.1, 48.1, 55.2, 55.6 s | 1,100 to 1,272 s | 92 GB |
| bfe7596 | Bottom-up last hops, prefetched filters | 45.7, 49.5 s | 1,141 s | 92 GB |
| 08bcf1c | A filter with the last fetch; shared inner rounds | 39.3, 45.1 s | 973 s | 77 GB |
| fb8adea | Huge pages for offsets; larger exchange batches | 37.5, 37.9, 39.2 s | 912 s | 76 GB |

Each row is a group of commits, and only the first and last alternated on one machine, so no single change's gain is
isolated here. The gain of bfe7596 is within the noise on this graph.

## Next

- Fewer bytes per remote row (fingerprints, in `search-data-flow.md`): the only large gain on separate machines.
- The idle fifth. Its cause is not established. More workers per slot did not help on separate machines, and were not
  tried locally.
- At G = 256 on 512 local nodes the search sends only 1.35 times the bytes of G = 16, but uses 4.4 times the CPU time.
