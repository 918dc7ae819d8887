# Overlapping exports to S3 all failed

**Found by** a model that tested the clients. Of three `export --overwrite` commands within 0.2 s, none succeeded in 12 of 40 rounds; with 888d8f9, in 2.
Three times a command claimed that the server ignores `If-Match`. No `_SUCCESS` stood beside wrong files.

**Cause.** An export checked its claim, probed the server, waited for its command's confirmation, and only then revoked the others. One that had been
revoked meanwhile still revoked its successor. And an export that commits deletes the other's probe object as an earlier file.

**Fix.** The claim is checked again just before each revocation, and the probe is tried three times. Exports can still revoke each other within one
request, because S3 has no atomic step for that: all exited with 2 in 5 of 40 rounds on a busy machine. P7 allows that, and a repeated export succeeds.

**Tests.** `ExportDirectoryTest.AnExportThatIsRevokedDuringItsConfirmationDoesNotRevokeItsSuccessor` and
`test_s3_server_is_not_blamed_if_another_export_deletes_the_probe`.
