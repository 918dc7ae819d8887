# An export went on after its command had ended

**Found by** a model that checked recorded histories, and one that tested the clients.

**Symptom.** After Ctrl-C or SIGTERM, or on S3 after exit code 5, the node replaced the earlier export. On an S3 server that
ignores `If-Match`, a delayed delete removed the `_SUCCESS` of a later export.

**Cause.** The command handled no signal, and could not revoke an S3 claim. The node never looked at its client's connection.
Nothing tested the condition on which the delete relied.

**Fix.** The command revokes its claim on every error and signal, that of S3 through any node with `DELETE /v1/export-claims`.
A revocation now also aborts the uploads of the manifest. For SIGKILL and cut networks, the node checks the connection, with
TCP keepalive, before each visible change. An export refuses to replace a `_SUCCESS` on a server that fails a test of `If-Match`.

That first fix failed behind a proxy that keeps its connection open: after SIGKILL the export completed. Now the node also needs
the command's confirmation of each visible change, which is a sequence number that the command reads and returns. Rejected:

- A heartbeat without the number: a paused node reads a killed command's last one late.
- A lock on the claim, or a commit by the command: neither works for S3, and not every network mount shares locks.
- A second request for the commit: the list of staged parts exceeds a request body, and a load balancer sends it to another node.

A model that reviewed this found that confirmations were not forwarded to a decommissioned node, whose export then failed. They go to every node. After a failover the command also stayed
with a node that refused its token; it now returns to the first node whenever a request does not reach the export.

**What no fix can exclude.** The one change that was confirmed just before the kill is still made. For S3 that is a request in flight.

**Cost.** On a server such as MinIO, `--overwrite` of a finished export needs its `_SUCCESS` deleted first. An HTTP client
must wait for its response. A commit begins up to 0.5 s later, each change waits for a round trip to the command, and a command
that is suspended for over 300 s at that point loses its export. With a round trip of 100 ms, an overwrite of a path has no `_SUCCESS` for 1.4 s instead of
6 ms, and a long cut in that time leaves neither export.

**Tests.** `test_export_ends_with_its_command`, `test_killed_export_behind_a_proxy_changes_nothing`,
`test_terminated_command_revokes_its_s3_claim_through_another_node`, `test_paused_node_keeps_the_earlier_export_after_the_command_has_ended`,
`test_second_request_with_the_claim_of_a_paused_export`, `test_s3_server_that_ignores_if_match_gets_no_delete_of_success`.
The keepalive for HTTP clients has no test in the suite. It was tried once in a network namespace: with the client's packets dropped for 18 s, nothing was published.
