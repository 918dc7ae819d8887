# A node takes several times its `--node-memory`

**Found by** models that tested the input and the limits. **Partly fixed.** Peaks are the highest resident size of any node, in MiB.

| Trigger | Node | Before | After | Cause |
|---|--:|--:|--:|---|
| Listing queued jobs with long exclusion lists | 512 | 2,306 | | Clearing a repeated field keeps its strings; the summary now frees them |
| Concurrent reads of a job with 100,000 files | 512 | 1,097 | | See `results-unreadable-with-long-file-list.md` |
| Streams of a job whose cycles have longer IDs than the other accounts | 512 | 3,200 | | A block was sized by the mean ID |
| A footer of 4,000 row groups and 152 columns | 512 | 1,554 | 98 | Every task parsed all of it |
| The same | 128 | 622 | 57 | |
| Twelve files with pages of 62 MB | 512 | 847 | 376 | Every reader was planned at 16 MiB |
| Pages of 260 MB | 512 | 802 | 298, refused | |
| Six files from `zstd --long` | 256 | 521 | 222 | |
| Eight streams, a `verify` and an export beside a job | 128 | 147 | 123 | See below |
| A million files | 256 | not run | 98, refused after 7 s | The list had no limit by memory |
| A million files | 2,048, then 1,200 | 1,601 | 1,530 | See below; 1,200 MiB is now refused |
| The export of that job | the same | 1,572 | 1,335 | The manifest was a tree of JSON values |

**Blocks.** The partition phase counts the ranked accounts by the length of their IDs. A worker sizes its entries by the mean over a block
that holds the longest ones, which is the overall mean if all have one length. Sizing by the single longest ID was rejected: one outlier would
shrink every block of a job thirtyfold. Blocks that are already committed keep their size.

**Input readers.** A large footer is divided into footers of a few row groups each. Pages and dictionaries come from a memory pool that
refuses an allocation beyond the task's budget, and the zstd window counts as it fills. The task then ends, and the coordinator starts it again
with more memory. No task waits while it holds memory, so there is no deadlock. Plans are unchanged. The cost is the repeated start of such a task, and one more
read of 4 KiB for each split of a Parquet file above 128 KiB.

- Counting every allocation refused files that fit: for each batch, Arrow reserves the rest of the page and never touches it.
- The work memory alone refused DuckDB's default pages of 128-character IDs on a node of 128 MiB, so a task that runs alone gets 16 MiB more.
- The window in a frame's header would refuse a short file that was piped through `zstd --long`.

**Readers beside a job.** A rank stream held the IDs of a whole piece, eight downloads took 20 MiB, and every thread could search for an account
outside the shares. Most of the excess was code: an idle node had 39 MiB of program and library pages mapped, many only from its start, against 40 MiB planned
for the whole idle process. It now unmaps those of the libraries once, and 14 MiB do not return. That lowers the resident size, but not what a cgroup counts, which
could always reclaim them. The cost: beside a job, a node searches for an account on one thread. An export to S3 beside a job was not measured.

A copied program still idled at 40.3 MiB, because more of its own pages were mapped. Unmapping those too, and once more after the start, gives 38.9.

`test_reader_memory.py` measures a node of 128 MiB beside a job. Rank and component streams of 60,000 IDs of 1,000 bytes took it to 183 to 187 with 888d8f9, and take it to 65 to 70 now.

Open: a `verify` and an export of 100,000 such IDs, computed when the node had 2 GiB, took it to 143 and 156 in two runs. Probably the blocks keep the size that the larger
node gave them. No fix was tried. With 8,000 IDs computed at 128 MiB, eight streams, a `verify` and an export peak at 77 to 83.

**The file list (open in part).** The coordinator refuses a list whose estimate exceeds its memory, and counts the remaining files without storing them. It held seven to
eight times the size of long paths, and the estimate counted four. The commit, the manifest, the planner and the export now each hold one copy fewer, and the heap is trimmed
after each pass of a listing and around the planning. The estimate counts 5.5 times the path, which includes the previous job's list.

| Input, on one node | Node | First job | Second job, after an export and a repeated `submit` |
|---|--:|--:|--:|
| 20,000 paths of 3,500 bytes, before the fix | 2,048 | 616 | 1,051 |
| The same, after it | 498 | 423 | 500 |
| 90,000 paths of 780 bytes | 622 | 497 | 738 |
| A million paths of 40 bytes | default | 1,279 | not run |

The cost is that more lists are refused, such as those 90,000 paths on a node of 512. A factor of nine covered the second jobs too, but refused lists that fit, such as the
20,000 paths on that node.

Open: the third row, whose second job peaked at 627 in another run, probably because freed memory stays in the arenas of other threads. The plan of the graph does not subtract
the list either: 5,200 long paths raised an ingest from 196 to 276 on a node of 256. That needs a work memory that varies by job, on which the coordinator and its node agree,
and was not tried.

**The lists of earlier jobs (open)**, found by a model that read the manual. The limit counts one job's list, but a failed or cancelled job keeps its own until it is deleted.
With 3,000 paths of 3,500 bytes on a node of 256, each failed job added about 12, the 15th exceeded the node's memory, and the 22nd reached 350. Without a failure, 22 jobs about 6 s apart
reached 289 and 361 in two runs. A pause of 75 s freed memory, which fits the time for which an archived job stays loaded.

No fix was tried. `InputLimitCheck` could count the lists of all loaded jobs, and archiving could drop a job's list at once.
`test_file_lists_of_failed_jobs_fit_the_node_memory` is expected to fail. The complete jobs have no test, because their peak depends on the machine's speed.

**The list of jobs (open)**, found by a model that tested the archiving. With 40 jobs that each named 3 MB of input paths, one `GET /v1/jobs` took a worker of 256 from 59 to 357 and 387,
and four concurrent ones to over 600. The status page polls that route. `ClusterClient::list_jobs` merges all pages, with their paths, before the reply starts. Reading the 40 statuses
one by one peaked at 62.

No fix was tried. The node could send each page as it arrives. Omitting the paths would change the documented reply.
`test_list_of_jobs_with_long_input_paths_fits_the_node_memory` is expected to fail.

**Jobs too large to archive.** An archive was one metadata record with the job's specification, so a job with over 512 KiB of input paths stayed loaded. From format
version 8 on, over 64 KiB of paths have keys of their own, with a checksum in the record. The cost is one read from etcd for each such job in a status or a list of jobs.
Taking the paths from the manifest was rejected: a list would load every job, and fail while one manifest is unreachable.
The tests are `test_job_with_many_input_paths_is_archived` and `archived_paths_test.cc`.

**Tests.** `test_block_size.py`, `test_input_memory.py`, `test_api_memory.py`, `test_request_memory.py`,
`reader_budget_test.cc`, `part_executor_test.cc` and `text_output_test.cc`.
`test_known_issues.py` has an expected failure for a second job with a long list and a large graph.

**Faults of the fix**, from a model that reviewed it. The only node that could read a file was omitted after two restarts, and the job failed. A
decommissioned larger node turned a file's refusal into one with too low a figure. `MemoryFallbackTest` has a test for each.
