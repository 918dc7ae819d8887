# The fault harness copied the disk of a running node

**Found by** the fault campaign, at seed 127.

**How it showed.** At a load average near 280, `cp` failed in the preparation of a rolled-back disk because two temporary blob files had vanished.

**Cause.** The copy began right after SIGSTOP was sent, and threads run on until one has handled it. This is inferred: the race did not repeat.
The end of a pause point could also have resumed the node, but its log rules that out for this run.

**Fix.** `Machine.freeze_disk` waits until no thread runs, and a pause point does not end during a pause. The schedules are unchanged.

**Test.** Seed 127 of the campaign.
