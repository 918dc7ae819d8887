# Statuses of an archived job queued reads of its paths

**Found by** a model that tested the archiving of long path lists, which caused it.

**How it showed.** With 64 clients that polled one archived job with 3 MB of paths, nine in ten requests timed out.

**Cause.** Each status read the paths from etcd, on one thread, also after its client had given up.

**Fix.** Requests that arrive during a read share it. The paths of one generation of a job never change.

**Test.** `ArchivedPathsTest.ConcurrentStatusesShareOneRead`.
