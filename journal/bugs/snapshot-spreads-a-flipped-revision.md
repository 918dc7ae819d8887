# A snapshot spread a flipped revision, and the cluster stopped

**Found by** a model that reviewed the metadata checksums. It was a race, and showed in three of eight runs.

**Symptom.** One bit flipped in the revision under which one seed's database stores a job's record. A seed that lagged by over
10,000 entries received that database as a Raft snapshot. After a restart, etcd exited on both members in every start, and no
coordinator was elected, although the third disk was intact.

**Cause.** The revision is etcd's own key, which no checksum covers. etcd builds its index from those keys, so it hides the entry
behind a future revision, and panics at the next write of that key. Two such members agree with each other, and were only ever
suspected, so each kept trying its own data.

**Fix**, in three parts.

- The framing is redundant, so the supervisor corrects it before every start and after a snapshot (`revision_repair.h`). That covers
  the revision, `mod_revision`, field tags, a deletion's revision and mark, and the keys of branch pages. No data is discarded, so it
  does not matter which member has the newest commits.
- For other damage, a suspected member still reports its log. If the usable member's log is the most advanced of all, it refills the others.
- If that member lags, only the damaged members' logs have the last entries, and their etcd cannot run to send them. The supervisors transfer
  them instead, while all members are stopped, and the receiver appends them to its write-ahead log.

**Rejected.** Refilling from the third member regardless of the logs loses the commits that it missed; `tests/model/start_rule.pml`
shows that. The first test waited for the race, and never hit it.

**Cost.** Every start and every received snapshot reads the database once more.

**Left.** If the usable member lags by more than the most advanced log's files hold, the members wait for the override. Where no other log has those entries, they
exist only in the broken databases, so nothing can restore them. Joining the files of two sources is not implemented. A flip in the *key* of a deletion is not corrected, because
nothing repeats it. The deleted entry then reappears, which the audit and the [job's record](../../docs/internals/cluster.md#damaged-records) check.

**Tests.** `tests/unit/metadata/revision_repair_test.cc`, `tests/faults/test_flipped_revision.py`, and
`AUsableMinorityRefillsTheOthersOnlyIfNoIntactLogIsAhead`. For the transfer: `LogTransferTest`,
`ALaggingUsableMemberCopiesOnlyTheMostAdvancedLog` and `test_two_uncorrectable_databases_beside_a_lagging_member_need_no_operator`.

The lag beyond the log files is open: `test_two_uncorrectable_databases_need_no_operator_after_their_logs_were_purged` is expected to fail. The purged entries
then exist only in the two damaged databases, so nothing intact is left to copy.
