# An interrupted overwrite left neither export

**Found by** a model that compared the release's records with the code.

**How it showed.** After a signal or a lost node during the commit of `export --overwrite`, the directory had no earlier export and no whole new one.
On S3, a refused `CompleteMultipartUpload` did the same.

**Cause.** On a file system the earlier export waits in the claim's directory. A node may not move it back once its command has ended, and every
revocation removed that directory. On S3 the earlier parts were deleted before the new ones were completed.

**Fix.** The commit first writes an undo log, and a revocation keeps a directory that has one while there is no `_SUCCESS`. The command,
`DELETE /v1/export-claims` or the next export then undoes the commit. It first renames the directory to a name of its own, because two processes
that undo at once can move the restored manifest away again (`BUG_SHARED_UNDO` in `export_claim.pml`). The steps that guard against an NFS
client's cached handles were reasoned, not run on NFS. On S3 the new parts are completed and checked before the earlier ones are deleted.

**A regression.** A tester killed the writer between its last rename and the removal of the log, and then removed `_SUCCESS` by hand. The next export undid that commit (6 of 6 runs).
A revocation now renames the token instead of removing it, so a directory without either name has committed (`ACommitIsNotUndoneAfterAUserHasRemovedSuccess`). The Spin model has no user who removes files.

**What remains.** After SIGKILL the earlier export stays hidden until the next one, since an ended export must change nothing. S3 changes one key at a time,
so an interruption there leaves all parts of one export, but no `_SUCCESS`, the commit record in place of the manifest, and some parts of the other export.

**Cost.** An overwrite syncs one more file and directory, or lists the S3 prefix once more.

**Tests.** `InterruptedOverwriteTest`, `test_export_ends_with_its_command`, `test_node_cannot_commit_after_the_command_has_timed_out`,
`test_s3_overwrite_that_cannot_publish_keeps_the_earlier_parts`. What remains has the expected failures `test_node_that_is_killed_in_an_overwrite_leaves_a_whole_export`
and `test_command_that_is_killed_in_an_overwrite_leaves_a_whole_export`.
