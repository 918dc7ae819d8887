# A coordinator's refusal was reported as "no coordinator answers"

**Found by** a model that tested the operator's tools.

**How it showed.** After a restore, `submit` and `status` printed "no coordinator answers:" before the coordinator's own reason.

**Cause.** A refusal and a failed call both have the code `unavailable`, and `ClusterClient` gave every such error that prefix.

**Fix.** The message says what the node knows: "the request to coordinator ADDRESS failed", or "no coordinator serves this node" if it has none, which
includes a coordinator that refuses the node. No other try was needed, and there is no cost.

**Test.** `test_refusal_is_attributed_to_the_coordinator`.
