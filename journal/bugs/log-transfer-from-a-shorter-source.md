# A log transfer stalls when its source changes

**Found by** a model that wrote `log_transfer.pml`. It was not reproduced on processes.

**How it showed.** The source of a transfer loses its log, and the next source's log ends before the last copied entry. The receiver
then gets only empty pages until its node restarts.

**Cause.** `last_copied_index_` outlived the source that it described.

**Fix.** The transfer restarts at the commit index if the source's log ends before that index. A first try compared the
summary of a damaged member, whose index is 0, instead of its `intact_log`. Every long transfer then repeated its first page, which
`test_damaged_members_do_not_interrupt_a_long_log_transfer` showed.

**Test.** Only `BUG_IGNORES_SHORTER_SOURCE` in the model. No test of the program reaches this case.
