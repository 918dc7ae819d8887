# A start that failed beside a hung blob file never exited

**Found by** a model that tested the fix for hung files.

**How it showed.** One blob file hung, and the API's port was briefly in use. The process stayed alive and `down`, so systemd never restarted it.

**Cause.** The exception unwound through the store, which waits for its reads. Only a signal scheduled the forced exit.

**Fix.** The store reports that it closes, also from a failing constructor, and the node then exits with 5 after at most 20 s. The error itself is not printed in that case.

**Test.** `test_failed_start_exits_beside_a_hung_copy`.
