# The fault harness stopped polling while it checked the history

Bug 78.

**Found by** a model that examined why CI had refused `outlast_coordinator_faults`. A second one reviewed its patch.

**Symptom.** On a busy machine the case reached its limit of 900 s, and later faults hit jobs that were already complete.

**Cause.** A wait of over 20 s checked the whole history in the waiting thread, which shared the interpreter lock with twelve clients. The history grew meanwhile.

**Fix.** `early_check.py` runs the check in a child process of low priority, and the wait continues. The child gets the oracle from the harness, so it also
serves time-ordered jobs and the community graph. `read_history` stops at a half-written line. `block_further_copies` had avoided the check, and uses it again.

**Test.** `test_early_check.py` holds the check on a FIFO, which only a further probe of the wait opens. With the check in the waiting thread that
cannot end; the old harness has no such interface, so the test was not run against it. All eight planted bugs were detected in one run.

**Cost.** A check that outlasts its wait is discarded. The final check reads the same events.
