# Disk health

## Problem

Liveness meant only "sends heartbeats", and a copy counted if it was in the node's in-memory inventory. Two schedules on ext4 loop
mounts showed the gap in 0.1.0. After `EXT4_IOC_SHUTDOWN` the node stayed `up` with `under_replicated_blob_count` 0, because the
scrubber dropped a copy for a failed `pread` but not for a failed `open`. After `fsfreeze` a job neither completed nor stalled.

## Options

Only the last was built; the others were rejected by reading the code.

| Option | Outcome |
|---|---|
| Exit when the disk fails | Status cannot name the cause, a process in uninterruptible sleep does not exit, and a read-only disk can no longer be copied from |
| Treat every I/O error as corruption | Dropping a copy renames its file, and removed it if the rename failed. A passing fault would destroy intact copies |
| A new state between up and down | Attempts, placement, repair, exports and the completion check each test `is_up`, and each would need the new case |
| A probe whose fault makes the node `down` | All of those already handle a node that is down. Chosen |

Two things did not follow by themselves. A lost node's calls end when its connection closes, but a hung node's connection stays
open, so a repair copy or a manifest write would wait for days: the node now fails its running commands. And a node that is down
keeps its third copies for 60 s after its last heartbeat, which never ends while heartbeats arrive: a disk fault has no grace period.

A fixed hang timeout could restart a phase for ever on a disk that is only overloaded. So it starts at 15 s and doubles after each
hang that ends. 15 s is a guess, six times the `fsync` delay of the slow-disk fault; it was not measured on rotating disks.

## Results

One run each, on a loaded machine.

| Schedule | Result |
|---|---|
| One of five disks frozen, then a job of 0.3 s | Complete after 16.5 s |
| Three of six file systems shut down in turn | None of 114 segments has fewer than two copies on the others; `verify` passes |

## A wrong guess

I took the heartbeat thread to be independent of the disk. `hang_disks` failed in its first run: the disk hung while that thread
wrote the `term` file, so the node fell silent and no cause was reported. That write now has its own thread. The thread still
calls `statvfs` and logs; if those hang, the node is down for its silence, without a `disk_fault`.
