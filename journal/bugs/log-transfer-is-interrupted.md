# The damaged members kept interrupting a long log transfer

**Found by** a model that tested the restore fixes.

**How it showed.** Two databases were damaged, and the third member lagged by 140 MB of log. After 180 s, the [transfer](snapshot-spreads-a-flipped-revision.md)
had copied 15 and 23 of about 70 pages in two runs.

**Cause.** Each damaged member tried its database again after 5 s, and needed about 7 s to fail three times. A page is copied only while all members are stopped.

**Fix.** A member postpones that retry until the receiver's last index has been unchanged for 30 s. The start rule is unchanged, and a delay cannot affect
its safety. Never retrying during a transfer was rejected: a receiver that cannot append would then block members whose failure has ended.

**Cost.** Such a receiver delays the first retry by 25 s.

**Test.** `test_damaged_members_do_not_interrupt_a_long_log_transfer`.
