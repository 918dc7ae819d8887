# One node's listing overrode the refusals and listings of all others

**Found by** a model that ran the nightly job as a user (bug 87).

**How it showed.** Four nodes refused a region with `_temporary`, the fifth lacked that region's mount, and the job completed without it. One node still saw a removed file, and a job or a repeated `submit` answered for it.

**Cause.** The round took the longest listing, and reported a refusal only if no node had a listing. It treated "the input is invalid" like "this node cannot reach it". The only guard ran after a failed task, and not while a node was down. Reading the code showed two more cases. Listings were compared by their paths alone, so one node's old version of a file could be frozen. And I/O errors on most nodes did not count against a node that lacked the failing mount.

**Fix.** A round whose listing is frozen, or confirms a repeated `submit`, needs agreement:
- A refusal wins, unless it says only that the node cannot reach a path whose files the others list.
- Paths, sizes and modification times must be equal, except in date directories that the filter excludes.
- Nodes that lack whole directories or paths are left out, if at least two nodes agree, and no fewer than list only a part.
- While more nodes have faults than listings, and fewer than eight have listings, the job stalls.

The job stalls and names the nodes. It fails after 60 s with unchanged listings, which outlasts the default attribute cache of NFS. A repeated `submit` exits with 5. Rounds that examine only frozen files no longer fail on differences in later files.

A majority vote on every difference was rejected: after a removal, each node that has read the directory has it cached, so the outdated view can be the majority's. A field for the unreachable path in the reply would be cleaner than matching five texts. An unknown text counts as a refusal, which is the safe side, and a unit test produces the real errors.

**Not fixed.** A subdirectory that was removed and that at least half of the nodes still see, or a whole input path that two nodes still see, gives the same listings as a mount that the others lack; `--manifest` guards against it. A difference in an excluded date directory is tolerated also if the files turn out to have a time column of their own; naming it with `--time-column` guards against that.

**Cost.** Input that was submitted without `--node-local` by mistake fails after 60 s instead of at once, although the status gives the reason at once. A node whose copy lags within a directory now stops the job, instead of being left out. Long listings of synchronized copies are sent by each listing node instead of by one, and are compared page by page without being stored. None of this was timed.

**Test.** `InputChecksTest.*` from `OneRefusalPrevailsOverAllListings` to `DisagreementAboutLaterFilesDoesNotAffectTheFrozenOnes`; `ListingAgreementTest.*`; `test_input_changes.py::test_one_node_does_not_override_the_others`. Two tests had required the bug. `SlowListingOfAllFilesPrevailsOverFastPartialOnes` let one node win against nine, and now has five with a mount against five. `test_nodes_without_the_mount_do_not_affect_the_job` imitated a nested mount by a file beside a common one, and now uses a subdirectory.
