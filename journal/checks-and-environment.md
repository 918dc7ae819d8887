# One command for every check

## Problem

`./dev test` must pass on a new machine: three builds (release, ASan/UBSan, TSan), clang-tidy, and tests on real
clusters. Compilation dominates. A cold release build had used 38 CPU minutes after 268 of its 327 steps (on an
overloaded machine, model check included), while the 360 cluster tests of that time took 117 s on six processes,
much of it in the Python oracles.

## Decisions

- **Stages in four lanes** (compile, unit, cluster, light). The compile lane runs under `nice` beside the unit tests.
  The cost: beside other users' work (load average 450) a build had not finished after 7 minutes. The cluster lane
  starts after both; see [below](#a-fault-case-exceeded-its-timeout).
- **One cluster per pytest process** for all tests that inject no fault. A start takes about a second, and a
  1,000-edge job 0.15 s. The fixture checks after each test that no node has exited, and replaces the cluster if
  one has, so a crash fails one test and not the next hundred.
- **clang-tidy skips unchanged files**, by a stamp beside the object file. Dropping checks would gain little: on
  one test file all checks together took 1.5 s of 12 s, and the rest was parsing. Precompiled headers were not
  tried; clang-tidy cannot read GCC's.
- **A kill is proven to land in mid-search** without a sleep: progress never goes backward, so a status read after
  the kill that still shows unfinished ranges is the proof.

## What failed

- The first random graphs were too sparse at k = 7 to 16: the median graph had 30 to 120 cycles. Denser clusters
  raised that to 170 to 700, and the slowest brute force still takes well under a second.
- `conda env create` took `nodefaults` in `environment.yml` for a channel and failed, where micromamba did not.
  All managers now get the package list on the command line, which was tested with conda and micromamba.
- conda-forge's `spin` is a Python build tool. Spin comes from the Debian package, unpacked without root.
- The first lookup benchmark used `http.client` with one connection per process, and reached 11,000 requests a
  second on 8 nodes. Plain sockets with four connections per process reached 21,000 on 4 nodes. The machine was
  busy in both runs, so neither figure is the server's limit.
- The `kill-three` benchmark on 8 nodes killed three nodes within 1.9 s. A segment had both copies on the last
  two, and the job stalled, as it must. The benchmark then waited for its one-hour timeout; it now fails after
  60 s of stall. The run also showed that repair did not start within the 1.25 s between those two kills.
- The first TSan run of the cluster tests stopped every seed node at `fork()`: `called_from_lib` hides a library's
  lock in its fork handler, but not the unlock, which is a tail call. The second run reported two races inside the
  uninstrumented AWS SDK, when an S3 client is destroyed; `called_from_lib` on that library only moved the report,
  so a `race` suppression covers it. Neither run reported a race between accesses of the project's own code.

## A fault case exceeded its timeout

At first the cluster and fault tests ran beside the compilers, clang-tidy and the unit tests. In one CI run
`outlast_coordinator_faults-two-phases` reached its 900 s timeout, and four other cases took 490 to 620 s. That run's logs
were not kept. A hang is unlikely, because each wait of the case has its own timeout of 180 s, and starvation gives such durations:

| The case's CPU share, on 32 cores | Duration |
|---|---|
| One session's, load average about 80 | 167 s |
| One session's, load average about 170 | 233 and 235 s |
| Lowered by an autogroup niceness of 4 | 821 s |
| Lowered by a niceness of 8 | One job exceeded its 180 s, with 40 of 43 ranges finished |

In the last run the link between the coordinator and a worker was cut, and the coordinator interrupted about 160 attempts
on those two nodes. They kept their finished batches, so the search advanced, but slowly.

| Change | Reason |
|---|---|
| The cluster lane starts after the compile and unit lanes | `nice` applies only within a session, and the nodes of a test have sessions of their own |
| Each cluster stage has its own session | Otherwise all pytest processes and their `NodeCluster` nodes share the CPU time of one node |
| `./dev test` runs the ten longest scenarios in two parts each | At a load average of 80 to 150 the longest part took 111 s. Faults, phases and seeds are unchanged, but the second part starts on a new cluster, so the campaign still runs them whole |
| The upgrade tests start first | They share fixed ports, and ran one after another for the last minutes of their stage |
| 32 shards for `cluster`, 16 for `search` | Under ASan one shard took 775 of its 900 s on a loaded machine. `SlowCopiesFinishAndNoTargetGetsOneTwice` alone needs 274 s of CPU time, which no sharding lowers |

No timeout was raised. Runs at load averages of up to 1,000 also failed these tests:

| Test | Cause | Change |
|---|---|---|
| `test_decommission_wait_names_the_unreported_nodes_after_the_override` | Probably the workers were killed before both were witnesses. The logs were lost | It waits for that |
| `test_progress_bar_only_on_a_terminal` | The first reply came after the command's timeout of 1 s, so no bar was drawn | It reads until the bar appears |
| `count_copies_at_commit-join` | The blocked writes reached their 30 s timeout, after which two copies are allowed. A wait of over 20 s had started a check of the whole history | That wait does not check the history |
| `test_kill_in_mid_search` | The test process was too slow to kill a node within the search, which lasts at least 5 s | None in the test |
| `test_reading_an_archived_job_of_a_removed_worker_stops_no_job`, `test_job_completes_after_two_holders_of_a_segment_are_destroyed_in_the_search` | A command's request timed out | None in the tests |

**Open.** At a load average near 650, `MemberIdentity.TheOverrideWorksAfterAnInterruptedReplacement` once exceeded its 60 s. The only member
with data restarted about every 2 s. Each time one of the two empty members started within 0.6 s of it, and its etcd exited, several times
with `cannot fetch cluster info`. The quorum formed just after the timeout. Probably the empty member starts before the other etcd answers,
which would be a delay in the product and not a fault of the test.

With the new order, one full run passed in 1,443 s. The next failed `JoinCompletesTheOpenTasksOfDfs`, which had 23 open slices and requires 26. Elapsed time decides
where an attempt stops, and twelve runs gave 26 to 46. The test now runs the same 28 seeds, and then further ones until it has that many, so it checks at least as much.
The other counts of slices and open tasks in the search's tests are constant or far from their bounds.

## Separate cores, and a summary

Four CI runs in a row failed on different tests, and only the end of their output was kept. The schedule and the split scenarios above are replaced.

| Change | Reason |
|---|---|
| Each stage, pytest worker, shard of the unit tests and node of `NodeCluster` has its own session | Linux divides CPU time among sessions. `nice` applies only within one, and is gone |
| Two cluster stages run at once, each on its own half of the cores | A session's share still falls with the number of sessions, and one test starts 200 nodes. That test now has its own stage |
| The fault tests are handed out one at a time, the whole scenarios first | Work stealing gave consecutive tests, and so all long ones, to one worker |
| The output ends with each failure's command, assertion, last warnings and load | A refusal had to be diagnosed from a traceback without values |
| After a timeout, `wait_until` calls its probe once more under `sys.setprofile` | A probe returns only `False`, but the functions that it calls return the status that explains it |

The first run on 089d525 had the earlier schedule, a cold compiler cache and eight other users of the machine, at load averages of 100 to 1,000.
It was interrupted after 73 minutes. By then 13 stages had passed, and three were unfinished without a failure.

| Failure in that run | Cause | Change |
|---|---|---|
| `test_kill_in_mid_search[dfs-coordinator]` under ASan | The logs show that the kill came over 2 s after the first commit, when the search had ended. Inferred: `Node.kill` first lets psutil read all processes of the machine | The test finds the processes before it submits the job |

The second run, on 07347fb with the new schedule, passed all 18 stages in 1,813 s, with a partly warm cache and a load average of at most 190.
No test used half of its timeout. The longest whole scenario took 256 s, and the fault stage kept its 16 cores busy.
A third run was interrupted after two minutes, for a fix that it lacked.

In 20 further runs of seven recovery files, ten at once, four failures came from relinking the program while they ran. The fifth was
`test_result_survives_a_loss_just_after_its_end[consecutive_workers]`. Another test had released lower ports during the reservation, so the three
seeds lay between the four destroyed workers in address order, and those were not consecutive. `NodeCluster` now sorts its ports, which is the order
that it has on a quiet machine.
