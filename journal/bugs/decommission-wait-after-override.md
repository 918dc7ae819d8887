# After the override, `decommission --wait` waited for other nodes than the named one

**Found by** a model that tested the operator's tools.

**How it showed.** With several removed machines, the command for the first returned only after the others were decommissioned. It printed the reason why
jobs wait, which did not say why that concerns this node.

**Cause.** The wait is [deliberate](decommissioning-destroys-a-missing-job.md). An unreported node may return with the manifest of a lost job, and the named node
may hold the last copy of one of its blobs, whether it is up or down. `decommissioned` would tell the operator to erase that disk. `tests/model/copy_evidence.pml` loses the blob without the wait.

**Fix.** The warning says that the node may hold the last copy, and lists the addresses to start or decommission. The wait stays.

**Test.** `test_decommission_wait_names_the_unreported_nodes_after_the_override`.
