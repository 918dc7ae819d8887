# A node with a wrong option exited with 5 if its stderr blocked

**Found by** a model that tested the connectors.

**How it showed.** With `--etcd-endpoints foo` and a full pipe as stderr, the node exited with 5 after 20 s. The unit restarts a node unless it exits with 2.

**Cause.** That option is checked after the blob store opens. The store's closing scheduled a forced exit with 5, whatever the error was, and printing the error blocked until then.

**Fix.** The command records the exit code of its exception before the error is printed, and the forced exit reads it at the timeout. No other fix was tried.

**Limit.** If a blob file hangs too, the exception is never caught, and the exit code [stays 5](failed-start-waits-for-a-hung-file.md).

**Test.** `test_wrong_option_exits_with_2_while_stderr_blocks`.
