# A failover during a read repeated one segment and dropped another

**Found by** a model that tested the clients on 7a19867 (bug 84). Its script still failed on 089d5251, at the first failover:
an export had `_SUCCESS` with 10 of 20,917 cycles twice and 10 missing, and `cycles --format segment` exited with 0 and had
another digest than the job.

**Cause.** A node reads a job's segments in pages of 20,000, and continues inside a range at an index into its commits. The
coordinator that ran the job holds them in the order of their arrival, and its successor in the order of its replay. Readers
compared at most the number of rows.

**Fix.**
- `SegmentIndex` lists a range's commits by task ID. A finished range gets no further commit, so an index names the same
  commit on every coordinator.
- A cursor of task IDs would not be enough: a restore or an import can put another run under the same job ID, with the same
  task IDs. So `ClusterClient::get_results`, through which every reader gets its segments, checks that their counts and digests
  add up to those of each range and of the status. It reads the list up to three times, and then fails as `corrupt`. Before,
  only `verify` made this check. The command line repeats it on the list that it downloads.
- `cycles` compares each downloaded segment with its committed checksum. `--format segment` had checked no byte itself.

Only `verify` computes digests from the decoded cycles, because that enumerates every cycle a second time.

**The other lists,** by reading:

| List | Addressed by | Result |
|---|---|---|
| Input files, for an export's manifest | Index | Two lists could be mixed, because a job may list its input again until ingest commits. The last page now has a digest of the list, and the count and bytes must fit the status |
| Jobs | Submission sequence | A job that an import moved to a later page was listed twice. The list is now read again |
| `accounts` | Hash of the account | Stable, but unchecked. Without `--closed-since`, the counts must now add up to the committed hops |
| Sorted cycles, and those of accounts | The cycle's key, and the job ID | Stable, but unchecked. A first page must now have as many cycles as its total implies, and the total of all cycles must be the committed one |
| Members | Position in one table, and that table's ID | Stable. Pages that end before the component's size are now an error |
| Continuations of parts, preempted streams, blob downloads | Offset in an immutable blob | Stable |
| Arrow streams, the Python client | No pages; a retry starts again | They convert the text streams, and check the end's row count |
| Backups, etcd reads, job logs | Key; the first two at one revision | Stable |
| A node's listing of the input | Index, and a digest of the listing | Stable |

A question with `--closed-since` or a list of accounts has no committed total to compare with, and neither has a later page or
the index's list of top accounts. They rest on the checked list of segments and on the checksums of the blobs.

**Cost.** A sort of each range's commits for each page, a sum over the segments for each read, and a checksum of downloaded bytes;
not measured. No stored format changes. The last page of the input files uses the existing field `version`.

**Tests.** `PagedReadTest.*`, `ResultDownloadTest.ASegmentMustHaveItsCommittedChecksum`,
`QuestionTest.ListingsThatLackCommittedCyclesFail`, `QuestionTest.AListingWithFewerCyclesThanItsTotalFails` and
`ComponentTableTest.PagesThatEndBeforeTheLastMemberAreAnError`. Each fails without its fix.
