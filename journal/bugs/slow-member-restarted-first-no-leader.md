# No leader was elected if the slow member raised its election timeout first (74)

**Found by** CI, whose `test_slow_member_forms_a_quorum_after_a_crash` waited 300 s for the fast seed to raise its timeout. A model
that studied the refusal found the cause in 7a19867 and wrote the patch; this is its port.

**Cause.** A restarted etcd answers no client before its first commit. The fast supervisor therefore got only its own status, concluded
that there was no quorum, and kept 0.5 s. Its member campaigned, each vote came 2.5 s too late, and each request reset the slow member's
election timer.

**Fix.** A supervisor's report has its election timeout. A member without a leader counts a silent member with a longer timeout toward the
quorum. A seed of an earlier release reports none, and is not counted.

**Test.** `test_quorum_forms_if_the_slow_member_raises_its_election_timeout_first` forces the order; it failed 3 of 3 times without the fix.
`ElectionTimeoutTest.CountsASilentMemberWithALongerTimeoutTowardTheQuorum` has the rule.

**Cost.** The patch's reviewer measured once, on 7a19867, that a member which is cut off while another runs with 8 s restarts needlessly,
and rejoins after 10 s instead of 0.3 s.
