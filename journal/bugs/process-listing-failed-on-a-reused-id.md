# The tests' listing of processes failed on a reused process ID

**Found by** ten runs of `test_metadata_recovery.py` at a load of 500, of which one failed in its teardown.

**Symptom.** `find_cluster_processes` raised `FileNotFoundError: /proc/24207/stat`. Every test that kills a node calls it.

**Cause.** psutil takes a missing `stat` for an exit only if the file is still missing afterwards. It is inferred that a new process or thread had taken the ID in between; the machine has 32,768.

**Fix.** The listing skips such a process. **Test.** `test_process_listing.py` injects the error, and fails without the fix.
