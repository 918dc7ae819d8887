# An export waits without end on a mount that hangs in its commit (open)

**Found by** a model that examined [the fix for hung mounts](hung-export-mount-blocks-readers.md).

**How it showed.** The asked node's mount hung after the parts were staged. The command printed nothing and did not end until the mount failed.

**Cause.** The commit's listing, renames and syncs run on the request's thread, outside the watchdog. The node still answers the command's probes.

**Not tried.** Running them under the watchdog. An abandoned rename could take effect after the node has reported a failure, and the node cannot revoke the claim on
that mount. An HTTP client would then see an ended export change the directory, which is worse than the wait.

**Test.** `test_export_ends_if_the_mount_hangs_in_its_commit` is expected to fail.
