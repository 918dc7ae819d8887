# The cost of three copies

## The problem

`powerlaw-300m` on 32 local nodes (one thread and 512 MiB each; one 32-core virtual machine with one disk) became slower:

| Commit | Job (s) | Search (s) |
|---|---|---|
| 7a19867, the release | 21.1, 19.3, 21.5, 25.8 | 14.4, 13.5, 15.6, 17.8 |
| 0d134ac, before three copies, witnesses and the logged metadata position; a separate series | 19.0, 18.5, 18.7 | |
| b381a31, with them | 25.6, 25.5, 26.5, 25.1 | 19.1, 19.0, 20.0, 19.1 |

The CPU time was equal, about 560 s, so the search was waiting for something.

## Data on the disk and in memory

Four consecutive jobs of cfd5d34 on one fresh machine, all with the expected answer. `/proc/stat` and `/proc/diskstats` were sampled every second.

| Run | Data directories | Job (s) | Partition (s) | Search (s) | Written (MiB) | Write rate while the disk was saturated |
|--:|---|--:|--:|--:|--:|---|
| 1 | Disk | 35.6 | 9.9 | 22.7 | 13,127 | Mostly 400 to 500 MiB/s |
| 2 | `/dev/shm` | 17.7 | 1.9 | 13.6 | 0 | |
| 3 | Disk | 19.0 | 3.3 | 13.1 | 13,066 | 1,900 to 2,700 MiB/s |
| 4 | `/dev/shm` | 19.1 | 1.9 | 14.9 | 0 | |

**The job waits for the bandwidth of the shared disk.** With data in memory, or while the disk is fast, the new code is as fast as 0d134ac. In run 1 the
disk was fully utilized for most of 20 s, and in those seconds often fewer than 7 cores were busy. The same virtual disk was four times as fast a minute
later. The cause of that is unknown.

The segments have 1,945 MiB, so their third copy adds that much, and the pieces' third copy about 1,500 MiB (from the directory sizes). At 450 MiB/s the
segments' third copy alone takes 4.3 s, which fits the 5 s that the search lost.

The writes are also concentrated. Low ranks start first and hold most cycles, so in run 3 nine tenths of the search's bytes were written in its first 5 s.
For its last 6 s the disk wrote less than 60 MiB/s while nearly all cores were busy. A slow disk therefore adds its time instead of overlapping with computation.

All 32 nodes share that disk, which a real cluster does not: the search wrote about 200 MiB per node.

## Two copies, three copies and another task order

One build of cfd5d34 with two temporary switches ran 20 interleaved jobs on another such machine, all with the expected answer. One switch limits blobs to two
copies and keeps the witnesses and the position gate. The other gives a node's second worker the last task of the queue, so that tasks with little output
compute while the others wait for the disk. An asterisk marks a run in which the disk was saturated at about 450 MiB/s for several seconds.

| Variant | Stored (MiB) | Job (s) | Search (s) | Median job (s) | Without marked runs |
|---|--:|---|---|--:|--:|
| Two copies | 7,850 | 22.2, 21.2, 28.7\*, 19.4, 20.2, 19.5 | 15.9, 15.4, 17.6\*, 14.1, 14.3, 13.7 | 20.7 | 20.2 |
| Three copies | 11,600 | 34.0\*, 23.6, 24.7\*, 28.7\*, 22.1, 21.1 | 24.1\*, 16.0, 14.6\*, 16.1\*, 16.0, 14.5 | 24.2 | 22.1 |
| Three copies, both ends of the queue | 11,570 | 24.1, 37.7\*, 21.1, 20.7, 21.1, 20.5 | 16.9, 22.0\*, 14.5, 14.6, 15.1, 13.9 | 21.1 | 21.1 |
| Three copies on `/dev/shm` | 11,580 | 18.8 | 14.3 | | |
| The same, both ends of the queue | 11,560 | 18.5 | 14.3 | | |

The third copy costs about 2 s while the disk is fast. Where the disk was slow throughout the search's writes, the search took 22.7 and 24.1 s with three copies and
17.6 s in the one such run with two. The disk's slow periods move a job by more than the third copy does, so a comparison on such a machine needs the disk's rate beside each time.

The other task order lowered the search's peak write rate from about 1,500 to about 1,150 MiB/s, but its gain of about 1 s is within the spread of the runs, and a slow disk still left
most cores idle. It is not adopted. Releasing a worker before its segment is synced, with a bound on unsynced bytes, has not been tried.

## Wrong guesses

| Guess | Evidence against it |
|---|---|
| Slow third holders are awaited or replaced | Run 1 was slow with one `blob_holder_replaced`. The second series logged 6 to 816 in each marked run and none in any other, so they follow the slow disk. Their own cost was not isolated |
| The disk is slow for blocks that are written for the first time | The first three runs of each variant kept their data until the disk was nearly full, and five of those nine were not slow |
| The plan varies | All four runs had 8 partitions, each stored on 4 nodes, the strategy `join` and 512 ranges |
| The position gate in `TransactionWriter` holds the search back | Tasks start until 8,192 transactions are queued, and a job has about 2,000 to 3,000 attempts. Runs 2 to 4 had the gate too |
| The completion waits for witnesses, the manifest or surplus copies | The last status that showed open ranges was at most 0.4 s before `complete` in every run |

A saturated disk also delays etcd, which shares it: run 1 logged 12 timeouts of metadata requests, and members without a leader. The coordinator kept its epoch.

## Releasing a worker before its segment is synced

A worker kept its memory and its slot until three holders had synced its segment. Three designs were considered:

| Option | Verdict |
|---|---|
| Send each node one more attempt than it has memory for, which starts when a worker has sent its last part | Not built: a queued attempt looks like a straggler, and at the end of the search it waits while other nodes are idle |
| Let the holders reply before `fsync`, and have the coordinator confirm each copy, as it does for pieces | Not built: three more commands for each segment, and a second implementation of the replacement of slow holders |
| **The node replies `is_syncing`, and keeps the writer for a second command** | Chosen. The writer and the commit are unchanged, and a segment that is synced within 20 ms costs no further message |

The result that a worker returns has no replicas until the writer has finished, so the coordinator's check of the copy count would refuse it if it ever got out early.
A node keeps at most 256 MiB of such segments, and their last parts take at most a thirty-second of its work memory. Beyond that a worker waits as before.

Two waits on the holder would have stopped the workers all the same. Eight threads did both the appends and the `fsync` calls, so eight slow syncs blocked every
append; last parts now have threads of their own. And `sync_file_range` blocks while the device's queue is full, so a segment starts no write-back before its last part.

Many fault scenarios pace the search with a slow `fsync`, which no longer holds it back. They run with `--syncing-attempts 0`, so their timing is unchanged.
[The other scenarios](fault-test-review.md) run with the default.

## With write-behind and the first search changes (fb3c448)

32 local nodes of one thread and 512 MiB on an idle machine, alternating with 7a19867. Every answer was checked. The figures include all changes between the two commits.

| Job, seconds | 7a19867 | fb3c448 |
|---|---|---|
| `powerlaw-300m` | 19.4, 23.4, 19.7 | 19.1, 18.4, 19.3 |
| `regional-330m` | 22.5, 19.7, 20.6 | 18.0, 17.8, 18.7 |

The whole gain is in the search. The partition phase, which writes a third copy of the pieces, takes 3.2 to 3.9 s against 2.8 to 3.7.

One build of b984902 with two temporary switches ran these jobs in turn on an otherwise idle machine, all with the expected answer:

| Variant | Written (MiB) | Job (s) | Search (s) | Median job (s) |
|---|--:|---|---|--:|
| Three copies, workers wait | 13,080 | 21.0, 19.9, 19.6 | 14.8, 13.7, 13.5 | 19.9 |
| Three copies, workers released | 13,080 | 19.6, 20.2, 19.2 | 13.5, 13.9, 13.2 | 19.6 |
| Two copies, workers released | 9,320 | 20.1, 18.6, 19.7 | 14.3, 13.0, 13.8 | 19.7 |

The third copy cost nothing that three runs can show; their spread of 5% exceeds the target of 3%. **The disk was fast in all nine runs**, about 1,000 MiB per busy second,
so they do not show what releasing gains on a slow one. Only the simulated scheduler shows that. The order of the tasks was not changed to spread the writes.
