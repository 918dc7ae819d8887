# Open finds in version 0.2

Models that wrote none of the code found these with real processes. Each repeated, and passed without its trigger. No fix has been made, for lack
of time. [The known issues](../../docs/known-issues.md) have their effects. The causes come from reading.

| Steps | Cause | Likely fix |
|---|---|---|
| `chmod` the input, and destroy two holders of a shard before the partition phase commits. The job stalls with a final `conflict` | `have_equal_blobs` in `pipeline_phase.cc` needs equal bytes, but accounts without an out-edge are numbered in order of arrival | A digest of the edges that does not depend on the numbering |
| Delay every seed's fsync by 0.25 s, and pause the coordinator | Commits take under 2 s, so the timeouts stay short, and each one rotates the silent member forward again | Prefer the members that have answered. `EtcdStore.KnownIssueSingleFailuresOfLiveMembersRotateTheSilentOneForward` shows the rotation |
| Pause one of six nodes of 128 MiB for 4 s as the SCC phase of 22 million edges starts, so that the job is resharded. A seed reaches up to 134 MiB in the partition phase (5 of 40 runs) | Not established | Check the plan for the finer shards, and heap pages outside arrays |
| `cycles --accounts-file` with 100,000 IBANs takes an idle node from 41 to 124 MiB, and to 166 MiB when repeated | The list is copied about ten times, from the JSON document to each part's request, and no budget counts a copy | Send the list to a node once per query, and count it as reader memory |
| Drain one copyset of 15 nodes while a staying worker's fsync takes 4 to 14 s. The drain times out, and 17 to 25 of 567 blobs keep one copy. At fdd1f862 only its two targets mattered, but 71 blobs did then | First copies go to all nodes, so each is the policy's target for some second copies, which wait for it | Let second copies take an idle target too. On a scratch build at most 2 blobs kept one copy |
| With 150 archived jobs, drain a worker, restart it, flip bits in another worker's blobs, and drain the first again. About ten blobs keep one intact copy | The postponed audit of the first drain stays, and `ArchiveAuditor::compute_shortage` returns its old result | Erase an audit that is not running once the job's digest is the stored one again |
| Replace `manifest.json` during the commit of a first export, and send SIGINT. The new file is removed | `withdraw_entry` compares only names | Log the new files' sizes |
| Eight clients stop reading large pages of a node with four slots. Another page fails after 30 s | Queued stalled clients inherit the slots, and two timeouts of 25 s exceed that of the queue | None is small: [a shorter timeout disconnects slow readers](slow-readers-of-large-pages-were-disconnected.md) |
| Eight `members --limit 10000` with IDs of 1,000 bytes take a node of 128 MiB to 141 MiB beside a job | A page is limited in rows | End a page at a byte limit, since it has a cursor |
| With a node-local manifest without sizes, break the input disk of a running node that holds no file. The job completes, but every repeated `submit` exits with 5 | `find_node_local_difference` needs the listing of every node that is up | Skip a node that the job itself has skipped |

One lead was no bug: that with a umask of 077, a second user's overwrite of an export exits with 2 and leaves no `_SUCCESS`. That user cannot read the earlier export, so it is refused.
After a complete export, and after an overwrite killed at each of nine points, the refusal never removed `_SUCCESS`. It was missing only where SIGKILL had hidden it, which is a known issue.

## Leads

- The file `term` has no election ID, so an epoch recurs if all nodes restart and a seed's directory is restored from the epoch before.
  That happened in 12 of 12 runs with an open ingest or partition run. Every answer was right, and no write met other contents under its blob ID.
  By the code, a holder refuses such a write, and a read checks the committed checksum. Untested: an old copy with other contents on another
  node would count as a copy, because inventories list only IDs.
- A token request that is delayed across a restore meets a version that has gone backward.
- The SDK's credential providers have their own HTTP clients, which were not tested with an error that has no XML element.
- Imports after a metadata loss, and exports that the client writes, ignore the seeds' disk reserve.
- A repeated `submit` of a job of an earlier version exits with 2 if its directory has a stray hidden file.
- `membership.pml` does not model the record of a seed's ID change.
- Once, a cluster of six nodes did not serve for two minutes after a full restart with one wiped worker. Twenty repetitions passed.
- A 403 from S3 counts as bad input if the instance metadata service has never answered.
- `wait --timeout 1` took 15 s when an outage preceded it.
- Three overlapped exports exited with 5, where the manual says 2.
- A restore while a completion waits for the witnesses stalls that job, with the advice to start all nodes.
- An input that mixes S3 and local paths makes every node list S3.
- An abandoned `verify`, or the first pass of a sorted listing, runs to its end.
- Time-ordered jobs with three busy hubs and 200,000 transfers estimated 40 to 110 minutes. None was run to its end.
- With 40 clients that each looked up 100,000 accounts on one node, 31 commands exited with 5.
- Once, after a restore, a cancelled job without its shards kept dead nodes `decommissioning` for 150 s.
- With one refused certificate and all other nodes down, a command exits with 1 instead of 5.
- Once, a full seed whose space was freed got no archived manifests until the next job, although no blob counted as under-replicated.
