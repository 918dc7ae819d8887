# A late manifest replaced a whole result by one whose blobs were collected

**Found by** a model that tested the operator's tools. A restored snapshot had a job open, and did not list the workers that had its
manifest, or the operator decommissioned them. The job ran again and completed. When the workers returned, it became unreadable.

**Cause.** Every listed node was up and none had another manifest, so the garbage collector took the first run's blobs for the
remains of failed attempts. The earlier completion then replaced the later one unconditionally.

**Fix.**

- The nodes' `complete-jobs` identify each run by its first completion sequence. A job of which any node has logged another run keeps
  all of its blobs.
- A complete run replaces another only if each of its blobs is on a node that is up, and is not being deleted. Otherwise its manifest is
  read again when the missing blob appears.
- A whole later run replaces an earlier one that has a destroyed blob, because a further restore may import the earlier first.

A model that reviewed this found two gaps. A run with missing blobs still replaced a job that was searching, and discarded its segments; now the rule
covers every job with other commits. The return to the later run needed a failover, because a coordinator skipped the manifests that it had written.

**Rejected.** Stalling the open job while a node has logged its completion. The log precedes the manifest, so after a restore in
between the job would wait for a manifest that never existed.

**Cost.** The blobs of both runs, and of failed attempts, stay until the job is deleted.

**Left.** If no running node has logged the first run, its blobs cannot be told from garbage, and the second result stays.

**Tests.** `LateManifestTest`, and three planted bugs in `tests/model/garbage_collection.pml`.
