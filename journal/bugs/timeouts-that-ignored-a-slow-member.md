# Three timeouts ignored a slow disk in the quorum (75, 76)

**Found by** the model that studied the refusals of `test_slow_member_forms_a_quorum_after_a_crash` (the first two), and by reading the
newer code for the same mistake (the third).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Every new coordinator ended with `fewer than 2 etcd members returned their keys` | The scan for damage allowed 1 s for its first read, which waits up to 5 s for the slow member's database | The scan and the repair use the raised timeout | `EtcdStore.ScansASlowMemberWithTheRaisedTimeout` |
| A coordinator ran, but no request was answered | A reply waits for a confirmed commit, which takes four fsync calls of 2.5 s, and a node waited 10 s | A commit of 3 s or more counts as a large transfer, so the node repeats its call with 20 s and 40 s | `FencedStoreTest.CountsASlowCommitUnlessItsOutcomeIsUnknown` |
| By reading: a backup or a restore fails with `did not confirm epoch` | `confirm_epoch` spent its 3 s waiting for another caller's write, and sent none | It times out only after a write that began during the call has failed | `FencedStoreTest.SlowConfirmationInFlightDoesNotTimeOutALaterCaller` |

The witnesses and timelines have no such timeout: `confirm_position` uses the raised one, and `PositionLogger` repeats its calls without a limit.

**Cost.** While the timeout is raised, a repair waits 16 s for a silent member. While commits are slow, a request whose node is cut off fails
after up to 30 s instead of 10 s (measured by the patch's reviewer on 7a19867).
