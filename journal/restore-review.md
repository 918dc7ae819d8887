# Review: losing a result through one disk, restore or operator step

A model that wrote none of the fixes in [deletion-evidence](deletion-evidence.md), [metadata-divergence](metadata-divergence.md)
and [input-identity](input-identity.md) made this review, at commit `73fcb56`. There, the eight fault schedules that version 0.1.0
fails all passed, and so did the 22 cases of `test_stale_state.py` and `test_metadata_faults.py`. It then read the code for further
schedules, and saw each of the following fail before its fix.

## Findings

The first three were reproduced on the simulated cluster (`old_metadata_test.cc`), and the others on real processes
(`test_restored_disks.py`, `test_descriptor_shortage.py`).

| Schedule | Result | Fix |
|---|---|---|
| The metadata is restored right after a job is reported complete | The job is unknown: it had no manifest yet | Answers wait for the manifest, whose write now starts at once |
| After a restore, the holder that is asked for the manifest dies | Until the retry, the complete job is reported as open | The other holders are asked at once, while clients wait |
| The metadata is lost, and the manifest's holders report 1 s after the others | A repeated `submit` creates a new job, which takes the result's name. Empty metadata lists no node to wait for | A coordinator with no jobs waits 5 s if it sees blobs of an unknown job or follows an override |
| The seeds' disks are restored to before a `delete`, with or without their metadata | The deleted job is `latest` and complete. Its tombstone blob had been collected | Every node keeps the deleted IDs in a file |
| The seeds are restored to before a job's input was frozen; it has no manifest, and runs again on a changed file | A worker answers lookups from the first run, because its cache was keyed by job ID | The key includes the table's checksums |
| Three bytes in the middle of a node-local file of 258 MiB change, and its time is kept | A repeated `submit` exits 0 with the old answer | Every node-local file is hashed |
| A seed without a free descriptor needs a new connection to etcd | It aborts on an exception from Asio. No data is lost | The exception becomes `unavailable` |

## Options

| Question | Rejected | Chosen |
|---|---|---|
| How a deletion outlives the metadata | Permanent tombstone blobs: their two copies can both be on restored seeds, and they would need repair | A file on every node, sent with its first heartbeat. It also removes the tombstone cases from the collector and the importer |
| When a job counts as complete | A manifest before the commit: a job whose result just fits the disks could never complete | Answers wait for at most 5 s |
| Large node-local files | Treating another change time as another file: `chmod` or a restored copy would stall the job | A second read. [The earlier measurement](input-identity.md#cost) was about 25 ms per 112 MB from the page cache; a cold disk was not measured |

## Wrong guesses

- A hung disk seemed to block the manifest writer for good, since its command has no timeout. The node fails its running commands
  when its disk probe does.
- The large-file test first passed without the fix: all five nodes saw the same path, and possible copies were always hashed.
- The descriptor test first passed too. With one member down, the seed still had idle connections.

## Tried, and left

- Deleting every `term`, as version 0.1.0 documents for giving up the metadata, still rebuilds the jobs.
- Wiped seeds that run a job before any old node reports keep serving, and the old nodes stay out with their blobs intact.
  Deleting their `term` imports the old jobs exactly, which is now tested and documented.
- A restore that loses at most one epoch does not stop the cluster. Complete jobs and deletions now survive it, once a node that
  knows them reports. A job that had no manifest yet must be submitted again.
- An etcd member whose apply loop hangs is not refilled. This was not reproduced. By the code, it cannot confirm a receipt, so it
  costs redundancy and changes no answer.
