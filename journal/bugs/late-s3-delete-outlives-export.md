# A delayed S3 delete takes effect after its export has ended

**Found by** a model that tested the clients.

**Symptom.** `export --overwrite` got SIGTERM while a proxy held the node's delete of the earlier `_SUCCESS`. The command revoked its
claim and ended beside a whole export, which then lost `_SUCCESS`. No reader gets a wrong or short result, and a later export is not affected.

**Cause.** A revocation aborts uploads, but S3 has no way to revoke a delete. Its only condition is the ETag of the object itself.

**Considered, not built.**

- Waiting for the node's response: a delay can outlast any timeout, and the node may be lost.
- Deleting `_SUCCESS` in the revocation: that request can be delayed too, and it would destroy the marker of an export that is still whole.
- Rewriting `_SUCCESS` with another ETag in the revocation: if that write is delayed, it puts `_SUCCESS` beside a successor's unfinished files
  on a server that ignores conditions, which is worse. A killed command revokes nothing in any case.

**Test.** `test_delete_that_s3_executes_after_the_end_of_the_command_changes_nothing`, which is expected to fail.

**Later.** It became a stated exception of P7, which `test_delete_that_s3_executes_after_the_end_of_the_command_removes_only_success` pins.
