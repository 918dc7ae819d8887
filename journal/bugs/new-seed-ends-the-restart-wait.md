# A new seed ends the wait after a restart

**Found by** a model that wrote `former_seed.pml`, and reproduced the violation with an external etcd.

**How it showed.** After a restart with a new address in `--seeds`, a failover ended the 30 s wait for unreported nodes after
2.6 s. After an undetected restore, a complete job could have run again.

**Cause.** Only the records that were already a seed's received the end time of the wait. The next coordinator took the new seed
for one that had not restarted.

**Fix.** The new seed's record is stored with that end time. A first try continued the wait if any seed's record had an end time;
the model showed that it fails if the new seed is the only one that has reported.

**Test.** The [witnesses](../witnesses.md) have since replaced the wait of 30 s and its model. `test_new_seed_does_not_end_the_restart_wait_at_a_failover`
now requires that the wait for a witness outlasts the same change of the seeds and the same failover.
