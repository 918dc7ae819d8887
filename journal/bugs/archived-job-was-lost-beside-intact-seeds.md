# An archived job could be lost beside intact seeds

**Found by** a model that read the code.

**How it showed.** The manifest of an archived job had one copy in each of up to five failure domains, so only three in a cluster with three
`--machine` names. Without those disks the job was unreadable for good, although the seeds, the input and the other blobs were intact.

| Loss | Before | Now |
|---|---|---|
| Two machines, or one domain of three | Survived | Survives |
| The three to five holders, before repair. Any other blob is then recomputed | Lost, unless the coordinator had the job loaded | Survives on the seeds |
| Those and a minority of the seeds | Lost | Survives |
| Every copy, also on each seed | Lost | Lost |

**Cause.** Archiving deleted records that every seed had, in favor of a blob that no seed needed to have.

**Fix.** Repair gives that blob to every seed, and to workers in up to five domains. The seeds' copies do not count for those, or repairs
would in time leave one copy off the seeds, which a restore of the seeds needs. A loss of disks now destroys the manifest only with all seeds, which is beyond
the failure model. No format changes, and repair adds the copies of existing archives.

**Rejected.**

| Option | Why |
|---|---|
| Write it again from memory | `ManifestWriter` already does, but an idle job leaves memory after a minute |
| Keep it in etcd | A year of 15 MB nights exceeds the 4 GiB that jobs may use. A size limit would exclude the large clusters, which have the risk |
| A copy on every holder of a segment | That is every node: 6 GB per such night among 400, and repair compares a blob's copies in pairs |
| Rebuild it from the inventories | It would have to invent the task tree, the pieces' layout and the list of input files, which later recomputations trust. Not built |

**Still open.** The last row of the first table, which takes a damaged file on every seed, seeds that are nearly full, or an external etcd.
`test_archived_job_outlives_every_copy_of_its_manifest` is its expected failure.

**Tests.** `ArchiveSeedTest` and `test_archived_jobs_outlive_the_manifests_on_all_nodes_but_one_seed`.

**Cost.** With three seeds, up to eight copies instead of five, and each seed stores every archived manifest: 5.5 GB for a year of 15 MB nights.
A seed takes the further copy only while 1 GiB stays free beyond its reserve.

**A regression,** found by a model that tested the fix. Among 102 nodes with 200 archived jobs, a seed's drain timed out after 24 s instead of ending in 3.7 s.
Seeds have no other blobs at that size, but the manifests made each of their outages change the digest of every archived job, which starts its audit.
The digest now omits a seed that has only the manifest (`OutageOfASeedWithOnlyTheManifestStartsNoAudit`).
