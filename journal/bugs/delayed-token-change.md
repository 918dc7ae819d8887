# A delayed token change undid a later one

**Found by** a model that tested the clients.

**How it showed.** A node repeated its call for `token add` over a slow link. The first copy arrived after `token revoke` had succeeded,
and every node accepted the revoked operator token again. Likewise, a `token revoke` that had failed on a paused node later revoked the
user's next token.

**Cause.** Unlike the requests for jobs and nodes, token changes were bound to no version, and were executed after their client had left.

**Fix.** The token list has a version, the number of its changes. The node reads it with `bind_version`, which also checks that the client
is still connected. The coordinator stores the version of each name's last change, also after a revocation, and refuses a change that is
bound to an earlier one. Changes of different names therefore never conflict.

**Considered.** A record of revoked hashes would not stop the late revocation. One version for all names would make concurrent changes fail.

**Test.** `TokenRegistryTest` on the simulated cluster, and `test_token_change_whose_client_has_left_is_not_executed`.

**Cost.** One more call to the coordinator for each change, and one small key in the metadata store for each name that was ever used.

**Open.** The API has no `if_version` for tokens, so a proxy that delays the HTTP request and keeps its connection open still makes a change late.
That cannot restore a revoked token, because each HTTP request generates a new one.
