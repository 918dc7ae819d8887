# A destroyed former seed could not be decommissioned

**Found by** a model that tested the operator's tools.

**How it showed.** A cluster with an external etcd lost its only seed and continued under another. `decommission` of the old address exited with 2,
"is a seed", while a node-local job stalled and asked for that command (O6).

**Cause.** The coordinator trusted the stored `is_metadata_member`, which changes only when the node reports. Former seeds also counted toward the majority of
[new directory IDs](restore-reruns-complete-job.md), so they could hide a restore of the present seeds.

**Fix.** `Membership::is_seed` also requires the address to be in the coordinator's `--seeds`.

**Cost.** After a restore, a former seed is awaited like a worker, until it is started or decommissioned.

**Tests.** `test_destroyed_former_seed_can_be_decommissioned` and `DirectoryIdTest.FormerSeedsDoNotCountTowardTheMajority`.
