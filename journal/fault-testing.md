# Fault testing

## Problem

The promises P1 to P5 had unit tests, a simulated coordinator and a model, all written with the code. Nothing recorded
what clients see from real processes while machines fail. The target was 300 seeded schedules in minutes on one machine.

## Injection

| Option | Finding |
|---|---|
| One `LD_PRELOAD` shim for links, ENOSPC and clocks | etcd is linked statically, so it would escape partitions and full disks. The shim is kept for the node's clock and delays |
| Loopback addresses with nftables | All loopback nodes are one failure domain and use no TLS, so that is not the configuration that users run. Not built |
| A network namespace and a tmpfs per node, inside one `unshare` per case | Chosen. Shrinking the tmpfs gives real ENOSPC, and the PID namespace leaves nothing behind |

A job on the test graph takes 0.17 s (ingest 0.027, SCC 0.025, partition 0.025, search 0.092), too short to aim at a
phase. A larger graph would cost CPU time in 300 schedules and outgrow a Python oracle. Instead the shim adds 50 or 100 ms
to each `fsync` and up to 0.5 ms to each send, an unused column makes the planner choose five ingest workers, and k = 8 gives
43 ranges. The first three phases then take 0.2 to 0.5 s each and the search about a second. A case uses about 0.4 cores.

The first parallel run was several times slower than a single case: 25 cases got 3 cores on a busy machine, and a case
without faults took 93 s. Linux's autogroup scheduling divides CPU time among sessions, and all cases were in one. With a
session per case it took 14 to 18 s.

## Bugs found in the product

| Found by | Bug | Fix |
|---|---|---|
| `depose_committing_coordinator` | A coordinator that was cut off from etcd but not from the nodes kept answering their heartbeats. No node looked for its successor, and no status was answered for the 180 s of the cut | The successor announces its epoch. That fix was made independently, minutes before this test first ran on an older build |
| Seed 289 | A node with a full disk exited at its start, because it rewrote `host.pem`. Its blobs stayed unreachable | An equivalent certificate is kept. `fill_all_disks` now fails on the old program |

No history of an unmodified program has shown a wrong answer, a lost segment or backward progress.

The random schedules could not have found the first bug: they remove every fault within 7 s and demand progress only then.
The `outlast_*` scenarios were added for that class. They keep one machine's fault in force until a job completes. At a
load average of 100 to 450, the 44 jobs of one run completed 0.5 to 14.2 s after their fault began; the slowest had a cut
link between two nodes in the SCC phase.

## Bugs found in the tests

| Symptom | Cause | Change |
|---|---|---|
| The planted commit with one copy passed, twice | Repair added the second copy before the segment was listed, which happens only when its whole range is finished. Slowing `fsync` to 1 s was not enough | Every disk scan is compared with `segment_bytes` of earlier statuses, which counts a segment from its commit on |
| The planted stale read passed | The scenario waited for `complete`, which the buggy coordinator reported without etcd, so the cut ended before any failover | It waits until all other nodes follow a successor |
| Seed 57: a node exited with signal 15 | Two overlapping restarts signalled a process that had no handler yet | The signal waits for the process's `node_started` line |
| Six lookups through healthy nodes failed with `BrokenPipeError` | Python 3.13 with OpenSSL 3.6 reports a thread's earlier failed write for its next connection. Reproduced with two sockets and no product | The clients empty the error queue after a failure |
| A stalled status named two of four holders of a partition | The coordinator was cut off with all four, and its successor listed two. The first guess was surplus copies from hedged writes. A review pointed to a placement bug that spread the pieces of a partition, fixed in 955dba5; the two causes were not told apart | After an election, the status must name every holder that it lists, at least two, and all must be true holders. Without one it must still name all |
| Found by a review | A missing status key, a job whose ranks were never read, and a `corrupt` error all passed | Each is a violation |

## Planting the bugs

Each needed more than one line, or another line than expected:

- One copy: the coordinator counts the copies again, so that check had to go too.
- A dropped batch of paths: the worker compares closed paths with written cycles. With that check off, dropping every
  tenth batch gave 32,504 of 56,035 cycles.
- A duplicated batch of paths would be harmless, because the assembler removes duplicate half paths. The planted bug
  duplicates a block's cycles in the segment writer instead.
- No fencing: a deposed coordinator also stops by itself, so the bug has to keep writing its queue.

## Campaigns

| Program | Cases | Result |
|---|---|---|
| Early builds | The scenarios and 30 schedules of a first generator | `depose_committing_coordinator` failed |
| Early builds | Seeds 0 to 79 | Seed 57 failed, by the test's fault |
| `04b24fb` | Seeds 57 and 80 to 299 | Seed 289 failed |
| `48284ce` | Seeds 0 to 299 | All passed; `metadata.data_discarded` was the only crash point not hit |
| `fb8adea` | Seeds 0 to 299 and the scenarios | All passed; `metadata.outcome_unknown` was the only crash point not hit |
| `c8c7f4c` | The same | Seed 181 failed; see below |
| `ac74320` | The same | All passed |
| `8ad0550` | The scenarios and seeds 0 to 74 | Four scenarios failed, by the tests' fault; see [below](#the-planner-weakened-the-tests) |
| `bf7a037` | Seeds 0 to 299 and the scenarios | All 325 passed, and every crash point was hit |
| `1c0bea0` | Seeds 300 to 379, which are outside the fixed set, and the scenarios | All 107 passed |
| `98bdec4` | Seeds 0 to 299 and the scenarios | All 327 passed; `metadata.outcome_unknown` was the only crash point not hit |
| `87961cf` | `tests/faults` under pytest | All passed, and the five planted bugs were reported |
| `040b869`, `15b6779`, `83f164f` | Seeds 0 to 299 and the scenarios | All 327 passed each time; the last two hit every crash point |
| `99cd48f` | Seeds 218 to 299, and the 25 rack cases | All passed |
| `136fafe` | Seeds from 0 on, in two runs that were stopped early | Seed 1 failed among the first run's 17; see [below](#prefetched-chunks-without-a-task). The second run's 24 passed |
| `ec8b0e2` | Seeds 0 to 299 in one run, the 25 rack cases and the 10 extended scenarios | All passed. The seeds had 1,613 faults, 1,050 complete jobs and 383,079 lookups, and did not hit 11 crash points |

No case caught the misplaced pieces of 955dba5, although they could make the outage of one partition hide segments too:
`cut_off_partition` cuts off the holders that the status lists, and does not check where they should have been.

## Prefetched chunks without a task

At a load average of 1,090, seed 1 exceeded its 180 s. No reply was wrong. The load was the obvious explanation, but did not fit: the first job's
search attempts took about 2 s each, and the second job's first attempt had not ended after 46 s, nor its successor 47 s after a failover.

Every stage of that job's partition phase had run on at most four of the five nodes. A node prefetches chunks for the tasks whose home it is. If all of them run
elsewhere, it has no record of the run, and it ignored `release_chunks`. The chunks kept a part of its work memory. Tasks reclaim that, but search
and SCC workers do not, so a cell with all of that node's workers waits for the 45 s of `acquire_bytes`, which under load take longer.

`TaskHostTest.ReleasesPrefetchedChunksOfARunWithoutLocalTasks` shows the leak, and fails without the fix. That it caused this failure is inferred
from the logs: six further runs of seed 1 on the unfixed program passed. By reading, the chunks still stay if `release_chunks` never reaches such a node, as
after a failover. Letting the workers reclaim them would close that too.

## Full disks on a majority of the seeds

A second campaign, at `c8c7f4c`, failed seed 181, which had passed at `fb8adea`. No reply was wrong, but the cluster never
recovered. Two of the three seeds had a full disk for 7 s. Both etcd members exited with `failed to commit tx ... no space
left on device`, and their supervisors later reported `log=damaged`. The third member's log was readable (term 7, index
869). With a majority unusable, `decide_restart` waits for an operator, also after space is freed.

The cause: the supervisor recognized a full disk by etcd's message in `etcd.log`, which is on that same disk. Once the
file's last block is full, no message fits. Three exits then looked unexplained, which marked the intact data as damaged
until the node restarted. The timing dependence was the room left in that block. `fill_majority_of_seed_disks` pads the
file to a block boundary, and the old program then reported `log=damaged` in 5 of 5 runs.

| Option | Verdict |
|---|---|
| Ignore an exit while under 64 KiB are free | The first fix (`ac74320`). It races: the supervisor polls every 250 ms, and space can be freed in between. Kept as a second check, for a page fault that names no cause |
| Read etcd's output from a pipe | etcd would block on its log while the node alone is paused. Not built |
| Read it from a `memfd`, and copy it to `etcd.log` | Chosen. The cause is known whatever the disk does. A killed node loses the output since the last poll |
| Let the verdict expire after a fixed time | An admission that takes longer would never discard a really damaged database. Not built |
| Withdraw the verdict only while too few logs are usable | Chosen. Any other cause that two seeds share now ends by itself too. It is safe because a restart of the node always had the same effect |

A false verdict is more than lost availability: it uses up the one disk failure that three members tolerate.

| Test | Without the fixes | With them |
|---|---|---|
| `fill_majority_of_seed_disks` | Failed 5 of 5 (`c8c7f4c`) | Passed 5 of 5 |
| `FindsTheCauseOfAnExitThatIsMissingFromTheLogFile` | Failed (`ac74320`) | Passed |
| `RetriesTheDataOfAMajorityAfterUnexplainedExits` | Timed out after 60 s (`ac74320`) | Passed |

The scenario first waited for four exits of both members, and timed out once with the fix. With no quorum, every plan
had started the two most advanced logs, so the third member never ran again. The scenario now waits for one exit of each
and four of either, which still fails on the old program.

That run showed a second bug. Had only the third member's disk been freed, the plans would have kept choosing the one that
was still full, although two healthy members could form a quorum. The safety argument allows any minority of members that
are behind, so the plan now prefers those whose etcd has failed least often. The model now lets the planner choose either,
and still finds no violation. `TwoMembersEndAnOutageWithoutAThirdWhoseDiskIsFull` timed out before the change.

Repeated on later sources, with the three commits reverted in a scratch build: the scenario failed 10 of 10 times with `a
seed reported its intact data as damaged`, and passed 20 of 20 on the unchanged sources. Seed 181 itself passed once on the
reverted build, so only the scenario guards against this bug.

An earlier batch of five on the reverted build had one run end in the harness instead: ten remounts in a row failed, 0.4 s
after a start of etcd. The likely cause is etcd's preallocation of 64 MB, which outgrows each measured size. The remount
is now repeated until it succeeds.

## The planner weakened the tests

The first campaign after 55 commits of speed work (`8ad0550`) failed four scenarios, with no wrong answer. The first guess
was the recomputation, because two failed with `complete without a recomputation`. Both causes were in the tests:

| Cause | Effect | Change |
|---|---|---|
| `bf264e4` gave the test graph 12 to 16 ranges, about one per worker, instead of 43 | One job went from 0 to 16 of 16 ranges between two polls. Scenarios found no half-finished search. Schedules that aim at a fraction of the search kept passing (75 of 75) | The job option `ranges`, and an assertion that every job has 43 |
| The progress of a job with all ranges finished equalled that of a complete one | A job that stalled at 100% satisfied every wait for completion | Only the phase `done` does |

A larger graph or k would have restored the ranges only until the planner's next calibration, and slowed the oracle.

That campaign was abandoned after seed 74: the harness was edited while it ran, and each case imports it anew, so 40 cases
sent `ranges` to a program that did not know it. Run a campaign from a copy of the tree that nobody edits.

The same commits made groups of over 16 workers relay their packets, which no case reached. `interrupt_large_groups` does,
with 19 workers and 18 partitions.

## A planted bug that was detected by luck

CI failed once because `commit_with_one_copy` passed. With 64 cases at once it passed 47 times.

The scenario slowed every `fsync` to 1 s, so that no repair could hide the missing copy. A write then took 2 s, and the
writer hedges after 1 s: the buggy program wrote a second copy by itself, which appeared about a second after the first. The
bug showed only if a commit, a status and a disk scan all fitted into that second. The disk scans of a missed run show
segments with up to four copies.

A longer or shorter delay would only move the race. The shim now blocks the rename that publishes a segment on every
machine but one, so a second copy cannot exist, and any commit is a violation.

| Program, 64 cases at once | Old scenario | Blocking |
|---|--:|--:|
| `commit_with_one_copy` detected | 17 of 64, often by one violation | 64 of 64, by at least 1,349 |
| The correct program passed | not run | 64 of 64 |

Blocking alone stops each worker at its first segment. A review showed that this misses a bug in later commits
(`independent-review.md`), so the scenario runs both forms. The other four planted bugs were each detected in 40 of 40 runs
at once. A planted bug needs such a count before it is trusted: one detection on an idle machine shows little.

## Commands, exports, restores and changed input

Version 0.1.0 passed 300 schedules and still lost results: a paused node deleted a resubmitted job, `_SUCCESS` appeared
beside no data, and restored seeds deleted committed segments. The schedules only submitted new names and read, on constant
input, so none of this could occur in them. P6 to P9 and six fault kinds close that gap.

| Question | Options | Choice |
|---|---|---|
| Which jobs the commands change | The polled jobs; one more name | One more name. Otherwise P2 and P3 would need an exception for every cancellation and deletion |
| Who sends them | HTTP clients; the command line | The command line, because it binds the version and claims the directory. The same schedule then also runs on 0.1.0 |
| How to check them | A linearizability search over concurrent clients; one sequential client | Sequential. Concurrency comes from late requests, and a violation names one change. The search was not built |
| How a request arrives late | Pause a node at the right moment; replay it from a proxy | Both, but a pause of up to 7 s rarely holds a request across a later command |
| How often | First: an action every 0.3 s, with replay as one action among many | Four schedules on 0.1.0 replayed 12 requests, and none violated P6 or P7. Now half of the commands are followed by replays, and the proxy also drops connections |

On 0.1.0, all of the seeds 0 to 15 then failed: 15 violated P6, 3 P7, 7 P8, and 1 P9. Two more schedules with restored seeds
stopped at a violation of P6. Every violation of P8 was an outdated answer to a repeated `submit`; no run mixed two versions.
That program has no pause points, so its exports were broken by dropped connections, replays and the other faults.

The new schedules found three bugs in the fixes for those faults, all through `restored_seeds`:

| Seeds | Bug | Fix |
|---|---|---|
| 23 | Writing a tombstone set the manifest writer's busy flag and never cleared it. After one `delete`, that coordinator wrote no manifest for any job | Fixed independently at the same time. Every case now requires a manifest for each complete job |
| 9, 11, 14, 18 | A manifest of an unknown job delays all imports by 5 s. Meanwhile a job that the restored metadata showed as open ran again, and its confirmed result was rejected as divergent: other segments, and in seed 11 other ranks | No job advances while a newer manifest is unread. The unit tests had only one job, so nothing delayed their import |
| 23 | A job that was deleted after the snapshot returned as open. The workers still fenced its blobs, so it stalled and blocked the queue | Importing a later job of the same name cancels it |

The last fix is partial. A tombstone blob is removed once no node has a blob of its job, so nothing on the disks records a
deletion whose name was not reused. Keeping tombstones for good would, but they would need repair, and `delete` would no longer
free every file. That was not built; the operator deletes such a job again.
The [restore review](restore-review.md) closed this with a list of deletions on every node.

With those fixes, 44 of 45 schedules passed. With one more, 114 of the seeds 0 to 118 did, at a load average of up to 160:

| Seeds | Bug | Fix |
|---|---|---|
| 34 | A coordinator failed while it wrote a manifest. Its successor's had the same name, so the first was never collected | Equal names are ordered by epoch |
| 94 | Only the node that had listed the input compared change tokens. While it was paused, a repeated `submit` returned the old answer for a rewritten file | Some node's tokens must match; otherwise `submit` exits with 5 |
| 3, 60 | A write that failed with EIO could not remove its temporary file | The next successful disk probe removes it |
| 85, 90 | A deletion that failed with EIO dropped the copy from the inventory, so nothing retried it | The copy stays listed |

## Found by review, not by the campaign

Reviews by models found four defects that the campaign had missed. The first three tests fail on the sources before the
fix; the fourth was not tried on them.

| Defect | Fix | Test |
|---|---|---|
| The completion check discarded all answers after 1 s. Its own scans took 0.5 s at 100,000 segments and 2.7 s at 300,000, so a large job could never complete | A round lasts until its pings end. Each repeated scan of all blobs pauses for four times its duration | `CompletesAlthoughPingsTakeSeconds` |
| An attempt that was planned without a paused node, and ran out of memory after its return, failed the job | Only an attempt that had every node throughout does | `RetriesAnAttemptThatLackedMemoryWhileANodeWasDown` |
| `under_replicated_blob_count` stayed 0 for up to a second after a loss, although operators wait for 0 before the next disk | An outdated 0 causes a scan at once, and is reported as 1 until then | `CountsAMissingCopyAsSoonAsItIsReported` |
| etcd visits every remaining key for each page, so the comparison of the members was quadratic: 125 ms a page at 300,000 keys | It pauses for 60 times each read | `PausesBetweenThePagesOfAPass` |

For the same reason a new coordinator now loads larger pages. Reading 150,000 values of 200 bytes took one etcd process:

| Keys per page | CPU seconds, two runs |
|---|---|
| 2,048 | 7.3, 7.7 |
| 8,192 (chosen) | 5.3, 5.3 |
| 16,384 | Refused: the reply exceeds 4 MiB |

The coordinator reads two members in turn, so by this estimate a failover late in a job of that size takes over ten seconds. Reading
both at once would halve that; it was not built.

## Design review of storage, metadata and the harness

| Finding | Change |
|---|---|
| `LocalStore` also scheduled the scrubber, with its own copy of the interruptible sleep | `Scrubber` |
| `on_copy_dropped` and `external_credentials` were set only by tests, or never | Removed |
| A blob ID's prefixes were cut out in seven places | `get_job_prefix`, `get_attempt_prefix` |
| `blob_service.cc` had its own `catch_error`, and two files their own random IDs | They use those of `src/base` |
| `clients.py` also recorded requests, and `checker.py` also summarized | `recorder.py`, `summary.py` |

## Recorded runs

### The campaign

`./dev exec python -m tests.faults.campaign 0-299 --jobs 30`, at commit `1bb03ea`, on a busy 32-core AMD EPYC machine:

| Figure | Value |
|---|---|
| Cases | All 300 schedules passed in one run |
| Faults | 1,613, in all 125 pairs of kind and phase; 235 crashes and 700 pauses at crash points. Ten points had no crash, and one no pause |
| Commands | 6,084, with 5,968 replayed requests and 74,741 scans of exports |
| Replies checked | 1,063 complete jobs, 340,651 statuses, 372,163 lookups and 29,408 cycle streams |

In one further run of `look_up_during_failures`, beside a build, none of 951 lookups failed. They took 6.8 ms at the median,
136 ms at p99 and 3.5 s at worst.

### What one fault costs

```sh
./dev exec python -m tests.faults.overhead INPUT_DIRECTORY slow-link hung-disk --max-length 3
```

`hub-50m` with shared input on 8 simulated machines of 1 thread and 1 GiB, on a 32-core AMD EPYC machine at a load average of 80.
One run each, all with the same answer. The load varies the times by a factor of two.

| Fault on one worker | Seconds | The status and the metrics say |
|---|--:|---|
| None, two runs | 6.7, 15.0 | |
| It sends at 10 Mbit/s | 9.4 | it sends much more slowly than the other nodes |
| Hung data disk | 21.1 | the data disk hangs |
| Hung input mount | 7.4 | a cancelled task of ingest.read hangs; check the node's disks and mounts |
| Missing input mount | 5.7 | the input file is missing |
| A limit of 8 descriptors | 5.3 | it has no free file descriptor |
| Killed and restarted every 3 s | 5.6 | From the second restart on: its process keeps restarting |

### Separate machines

At `83f164f`, 32 jobs on 12 one-core virtual machines had no violation in 45,000 replies. The faults were power loss of a worker,
of each seed and of all machines, a two-way and a one-way partition, pauses, a disk of 20 IOPS, and a seed that was destroyed and
replaced. Half of the jobs had 10M edges. [Scaling](../docs/scaling.md#with-a-destroyed-rack) has larger jobs under faults.
