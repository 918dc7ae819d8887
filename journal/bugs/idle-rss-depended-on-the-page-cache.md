# An idle node mapped library pages again after unmapping them (79)

**Found by** CI, where `test_idle_node_and_downloads_fit_their_parts_of_the_memory_plan` once exceeded its 40 MiB. A model that studied the
refusal found the cause in 7a19867 and wrote the patch.

**Cause.** `unmap_library_pages` dropped each library's first segment, and then read the next program header from it. One such fault maps
a whole folio of the page cache, which may have 2 MiB.

**Fix.** The headers are copied before the first `madvise`.

**Test.** The same test. With this program it also passes without the fix, so the evidence is the idle RSS that it measures:

| Page cache | Before | After |
|---|---|---|
| As the build left it, two runs | 33.0 to 33.4 MiB | 30.5 to 30.8 MiB |
| Large folios (`shared/ci/patches/force_idle_rss.sh`), four runs | 36.0 to 38.1 MiB | 32.5 to 33.1 MiB |

The margin in the worse state grew from 1.9 to 6.9 MiB.

**Cost.** None.
