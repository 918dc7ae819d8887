# One node's hung export mount blocked exports and reads

**Found by** a model that tested the clients.

**Symptom.** With the destination hung on one worker, `export` never ended. Afterwards `cycles --account` and
`cycles --reachable-only` hung through every node.

**Cause.** The export waited 30 minutes for each node's probe, and the probe held one of the threads that serve queries.

**Fix.** The calls for probes, parts and claims run on threads that can be abandoned (`results/export_watchdog.h`). A slow call may
take any time while the mount still creates files; after 20 s without that, the call fails and its part is repeated
elsewhere. Probes have a pool of their own, and once one has succeeded the export waits at most 20 s for the next.

**Cost.** One thread start and a copy for each MiB written, and 1 MiB of memory per part. An export with a hung node takes 20 s
longer. The renames of the commit have no timeout, because an abandoned one could take effect later.

**Test.** `test_node_with_a_hung_mount_is_left_out_and_still_serves_readers`.

**A hang during the commit** was examined by a model, once each at `before_removal`, `before_publication`, `before_manifest` and `before_success`, with a FUSE mount without a server on the asked node.
The command waits silently for as long as the mount hangs: it was observed for 350 s, and exited with 5 when the mount failed. The node stayed `up`, and served statuses, streams,
lookups, `verify`, a job and an export to another directory. SIGTERM ended the command, and `--overwrite` through another node then succeeded. That wait is [an open bug](export-waits-on-a-hung-commit.md).

If the command's own mount hangs too, it ends 20 s after SIGTERM without revoking its claim. The confirmed rename could then [follow its end](export-outlives-its-command.md). That was
not shown, because this mount fails its calls and never completes them. `test_export_ends_if_the_mount_of_the_command_hangs_too` shows the wait, as an expected failure.

**Measured**, for all changes to the export together: `export --overwrite` of 9.4M cycles to a local directory, on three nodes of
one thread, in alternating runs at a load average near 60 on 32 cores.

| Format | 888d8f9 | After |
|---|---|---|
| Parquet | 0.32, 0.42, 0.47 s | 0.48, 0.55, 0.41 s |
| CSV | 0.51, 0.42, 0.41 s | 0.90, 0.87, 0.84 s |

The cause was not isolated. The hand-over of each MiB to another thread is the likely one, as CSV has the most bytes.
