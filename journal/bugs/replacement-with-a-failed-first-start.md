# A replacement whose first start fails stays decommissioned

**Found by** a model that tested the fix of [decommissioned disks](decommissioning-does-not-identify-its-disk.md), which caused it.

**How it showed.** An empty replacement exited once because its API port was in use. After its next start it was `decommissioned`,
in 9 of 15 runs.

**Cause.** The heartbeats began before the API port was bound, and wrote `term`. The next process no longer had a new disk.

**Fix.** The heartbeats begin once the API listens.

**Still open.** A crash between that write and the first accepted heartbeat has the same effect. Writing `term` later would let a
decommissioned disk return to service, which is worse.

**Test.** `test_replacement_joins_after_starts_that_found_the_api_port_in_use`. Without the fix it is a race, and failed 1 of 2 runs.
