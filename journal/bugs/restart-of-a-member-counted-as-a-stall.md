# The election timeout rose to 32 s just when the quorum had formed with 8 s

**Found by** a model that repeated `test_slow_member_forms_a_quorum_after_a_crash`. It was the cause of the one failure in 30 runs on two busy
cores that remained after the fixes of bugs 74 to 77: the answer came a few seconds after the limit. It also occurred in 3 of 100 runs
on a loaded machine, among them the two longest, of 187 and 242 s.

**Cause.** A restarted member answers nothing until its first commit, which takes 50 s or more if both survivors restart. That commit does not
advance the revision. So the supervisor's first status looked like the end of a stall of 35 s, and it restarted the member again.

**Fix.** After a change of the timeout, the stall is measured from the member's first answer.

**Test.** `ElectionTimeoutTest.DoesNotCountTheRestartOfItsMemberAsAStall`.

**Cost.** A disk that needs 32 s gets that timeout later, by the duration of one restart and at most one more review of 35 s.
