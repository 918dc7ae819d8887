# The harness did not kill a node whose process ID had been reused

**Found by** `test_ranges_keep_their_meaning_when_communities_are_placed_again`, which failed once on a busy machine: one node survived `kill_all_nodes`.

**Cause.** psutil caches its process objects by ID. It refuses to signal an entry of an earlier process, and leaves that ID out of the next listing, which ended the loop.

**Fix.** The harness clears the cache before each listing. With a cache entry altered to an earlier start time, the process survived before the fix and is killed after it.
