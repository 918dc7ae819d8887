# `verify` sent its parts to machines that had been removed

**Found by** a model that tested the operator's tools. Twelve workers had been decommissioned and turned off. After a failover during another job's
ingest, `verify` and `cycles --account` of an intact job exited with 5 (R4, R6).

**Cause.** While the count of copies is unknown, such a node shows as `decommissioning` again. The API took that state for a running node, and a part
fails its request after four nodes.

**Fix.** A node's status tells whether it runs, and only then does a decommissioning node get parts.

**Test.** `PartNodesTest.OmitsADecommissioningNodeThatWasTurnedOff`.
