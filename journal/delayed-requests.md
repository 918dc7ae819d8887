# Binding a mutating request to what its client saw

**Problem.** A node was paused with a `DELETE` in its socket. The CLI failed over, a new job took the name and completed,
and the resumed node deleted it. The node did resolve the name to an ID first, but only after the pause.

| Option | Verdict (by reasoning; only the last two were built) |
|---|---|
| Send the job ID | Covers `delete`. A `cancel` still undoes a `resume`, and a `submit` has no ID to send |
| A request ID that the coordinator remembers | Needs an unbounded table, and does not stop a request whose client gave up without a retry |
| A deadline in the request | Makes safety depend on the client's clock |
| A version: the ID and state sequence of the name's last job, deleted or not | Chosen. Costs one more request per command, and the name in each tombstone |
| For a request without a version: read the version, then check that the client is still connected | Also chosen, so that plain `curl` is covered. In this order the version is from a time at which the client waited. A proxy that keeps its connection defeats it |

Plain equality of versions would refuse a `delete` because the job completed a moment earlier, and would refuse every
retry of a request that had succeeded. So `cancel` and `delete` conflict only with a later `resume`.

`decommission --wait` polls by repeating its request, so it could also have decommissioned a replacement machine. It is
now bound to the node's incarnation.
