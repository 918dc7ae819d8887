# An export hung after a network cut of 17 s

**Found by** a model that tested the clients. The fix of [export-outlives-its-command.md](export-outlives-its-command.md) caused it.

**Symptom.** After the cut the command waited for its 24 h timeout, and nothing was exported.

**Cause.** The node's TCP keepalive closed the connection after 15 s, and its reset was lost. The command gives up after 20 s of
failed health probes, but these succeeded again, on new connections. A machine that rebooted within 20 s had the same effect on an
export, a `verify` or a stream.

**Fix.** The command's connections have TCP keepalive, so the node's machine resets one that it has forgotten. The node sets none for
an export whose client confirms each change, which therefore outlasts the cut.

**Tests.** `tests/faults/test_client_connections.py`.
