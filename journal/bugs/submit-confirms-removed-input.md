# A repeated `submit` confirmed a job whose input was gone

**Found by** a model that listed the promises of the manual.

**How it showed.** With one of two files removed, a repeated `submit` exited with 2. With both removed it exited with 0, against the manual and P8. A nightly
command that reuses a name, and finds its directory emptied or not mounted, so passed yesterday's answer for today's.

**Cause.** The check excused input that was gone altogether, because input may be deleted after ingest. A test required that.

**Failed try.** The manual was first changed to describe the exception. That weakened a promise.

**Fix.** The exception is removed, for shared and for node-local input. The job itself still completes without its input, and `wait` follows it. Node-local files
that were lost with their machine's disk are still excused: that is a fault that the cluster must outlast, and nobody removed them.

**Cost.** A script that deletes its input and then repeats `submit` must use `wait`.

**Test.** `test_resubmission_names_the_file_that_differs`. Its last step now requires exit code 2, and the exact result from `wait`.
