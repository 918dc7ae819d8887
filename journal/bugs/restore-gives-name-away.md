# After a restore, a complete job lost its name to a repeated submission

**Found by** a model that tested the operator's tools. The metadata was deleted, or restored to a time before the workers joined.
The seeds accepted the scheduler's repeated `submit`. When the workers returned with the manifest, its job became `NAME-JOB_ID`.

**Cause.** Only the manifest, on two or three nodes, had the name, and `RestoreGuard` waited only for the nodes that the metadata
listed. The later submission always kept a name, because names are reused after deletions.

**Fix.**

- Every node logs the IDs and names of the complete jobs. While any node that has reported lists a job that the metadata lacks, its
  name is refused, with no timeout. Other names are not affected, and `delete` frees the name of a job whose manifest is destroyed.
- A job's record lists the jobs that had given up its name when it was submitted. A complete job that it does not list takes the name
  back, whichever is imported first and however often the metadata is lost.
- After the override, jobs wait for a listed worker even if it is the only one, since the seeds' copies may be gone too.
- Requests wait 5 s after the override, for nodes that the metadata does not list. The two waits of 30 s store their end, so a
  failover no longer ends them.
- A restore from file copies is [detected](restore-reruns-complete-job.md), and then no job is accepted before every listed node has reported
  (`test_name_of_a_job_that_a_file_backup_lacks_is_refused`).

**Earlier try.** The first fix lowered the later job's `submit_sequence` only if the present metadata had accepted it, which a second
loss erased. It also refused submissions while a node had blobs of an unknown job, but only for 30 s, because such blobs name no job
and may be garbage. That remains for jobs that no log names. A list of members on every disk was not built: it would block all names.

**Cost.** Job record version 7. One command and one synced file per node and job, and up to 1,024 names in a node's first heartbeat
to each coordinator. 5 s more after the override. A renamed job is listed before the one that took its name.

**Left, and why.** If the seeds' whole disks return to a time before the job, every node that was up when it completed is down, and
either the metadata lists none of those or the disks were restored as snapshots, the running nodes' disks are byte for byte those of a cluster in which the job never ran: a new
cluster if the disks were lost, and one whose workers did not survive a power loss otherwise. Their clocks and messages are the same too. That cluster must accept the name without an operator (F2). So the
name answers with the new job until a holder of the manifest returns. The same holds beyond the last 1,024 complete jobs. A job
that an earlier release accepted has no list, and keeps the name after a second loss.

**Checked.** A `NAME-JOB_ID` of 145 characters works in `status`, `verify`, `export` and `delete`; only `submit` has the limit.

**Tests.** `tests/unit/cluster/lost_name_test.cc`, `UnlistedHolderTest`, and `tests/cluster/test_lost_job_name.py`, in which the
case without any evidence is an expected failure.

**Later.** [The quorum of witnesses](../witnesses.md) replaced the timed waits, the directory stamps and the bounded logs, with their tests and models.
