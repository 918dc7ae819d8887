# One command for every check

## Problem

`./dev test` must pass on a new machine: three builds (release, ASan/UBSan, TSan), clang-tidy, and tests on real
clusters. Compilation dominates. A cold release build had used 38 CPU minutes after 268 of its 327 steps (on an
overloaded machine, model check included), while the 360 cluster tests of that time took 117 s on six processes,
much of it in the Python oracles.

## Decisions

- **Stages in three lanes** (compile, test, light), so that the release tests run while the sanitizer builds
  compile. The compile lane runs under `nice`, to keep the clusters' heartbeats on time. The cost: beside other
  users' work (load average 450) that build had not finished after 7 minutes.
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
