# Design review of version 0.2

The reviewer is a model that wrote none of the code. It reviewed the changes since 7a19867, about 65,000 added lines, shortly before the release.
So it changed only what evidently keeps the behavior, or fixes a bug with a test. It left hot paths, protocols and widely included headers alone.

It **read** the main source files of these mechanisms: witnesses, positions and timelines; backup; replication, repair and recomputation; the search's scheduler and
the `join` pipeline; two-phase `dfs`; ingest and the task pipeline; transfers; the account index and questions; prefaulting; the Python client. It did **not** read the
status page, the generators, the text and Parquet readers, most input checks, the partition stages, `member_supervisor.cc` or the tests. Scripts searched all
sources for unused names, stale paths and duplicates. It timed nothing and ran no cluster of separate machines, so the sizes below are calculated.

## Bugs

| Finding | What was done |
|---|---|
| With `data_directory` or `ROUNDTRIP_DATA_DIR`, the Python client ignored `token` and `ROUNDTRIP_TOKEN`, and sent the directory's operator token. A user with a read-only token could change jobs, and the audit log named the operator. The commands honor the token | Fixed: the client has the commands' precedence. `test_given_token_replaces_that_of_the_data_directory` fails without the fix |
| It also ignored `endpoints` beside `data_directory`, and did not take the credentials of `ROUNDTRIP_DATA_DIR` for given endpoints | The same fix; `test_given_endpoint_replaces_those_of_the_data_directory` |

Reading found no loss, wrong answer, hang or unbounded memory in the C++ code.

## What only the full size reaches

For 38 billion rows on 400 machines of 2 cores. None of these affects an answer. All are left, because each fix would change a hot path without a measurement.

| Place | Finding |
|---|---|
| `memory_prefault.cc`, `page_prefaulter.cc` | Both estimates, 3.8 and 7.6 GB a node, are limited to three quarters of `--node-memory`. The loop ends, and the cache stays below 80% of that option. But the peak resident size no longer shows what a job needs, and the kernel's page cache gets only the rest of the machine |
| `chunk_writer.cc`, `stored_batch.cc` | A batch has at most 16 MiB, and there are about 3,200 shards. A spilled block is then about 5 KB, against 16 KB on 131 machines, and takes one read. IBANs would spill about 8 GB a node, which is 1.7 million random reads. A batch size that grows with the shard count would avoid that |
| The same | The index of a spilled batch stays in memory, outside any lease. It takes 12 bytes per destination, or 0.2% of the spilled bytes at this size |
| `replica_relief.cc`, `partition_server.cc` | If a node has no room for a second partition, a move replaces its replica. Running workers keep the old one in memory, so the load waits for them. A quantum lasts about 20 s at most, and the wait fails after 45 s; the coordinator then assigns the partition again. Nothing in the code ties these two constants together |
| `PartitionServer::read_partition` | While an extra replica loads, its spare lease may take the share of a worker that is between two tasks. That worker's next attempt then waits for the load |
| `IndexKeeper` | The build starts 0.25 s after the job has completed, so it competes with `verify` and the export, which usually follow at once |
| `JobLogFile::apply_write` | Each completion or deletion rewrites the whole log on every node. That is harmless for a job a night, but quadratic in the number of jobs |

## Design

| Criterion | Finding | What was done, or why not |
|---|---|---|
| Dead code | `SpillQueue::move_batch`; `SearchPlanner::get_pruned_edge_count_max` with its member and constant | Removed |
| | `VertexClass::from_vertex`, `TransferTable::get_details_bytes` and `EntryCodec::get_time_bytes` have no caller. Only tests call `TickConverter::find_first_tick` and `make_in_edge_key` | Left: 41 or more translation units include each header |
| Duplicates | Of 188 pairs with six equal lines, 183 are equal only in shape, such as lists of fields. The other five are in tests, and have 6 to 11 lines | Left |
| | Five files computed the Unix time in milliseconds. `index_stages.cc` had its own `divide_rounding_up` | `base/wall_clock.h`; `base/divider.h` |
| | `Repairer::select_target` repeats `have_common_partition` of `replication_policy.cc`, on the reported partitions instead of the assigned ones | Left: the inputs differ |
| | `cluster/witness/quorum.cc` and `metadata/position/` each have a quorum rule with joint lists | Left: one orders writes through etcd and the other works while etcd is down, and each has its own model |
| | The rule for connection options exists in C++ and in Python. Their difference was the bug above | Left: the Python package has no native code. Both now have tests |
| Two jobs | `planner.cc` selects the partition count, the worker slots and the quantum. `partition_assigner.cc` has the replica policy of both strategies, the routes and the load commands. `task_scheduler.cc` (644 lines) also handles stragglers and memory errors. `backup_store.cc` also restores. `delivery_check.cc` has 1,201 lines, and `row_classifier.cc` 1,041 | Left: each split changes headers of the coordinator or of the readers |
| Switches | No optimization is off by default. `disables_path_search`, `--search-memory-limit`, `--scc-gather-limit` and the crash points are for tests. `ROUNDTRIP_INDEXED_BYTES_MIN` moves a threshold | Nothing to add |
| Formats | Job records went from version 8 to 9, blocks from 3 to 4 and 5, pieces to `RTPIECE4`, and the peer protocol from 7 to 8. Each new stored format has a version: the job log, the witness and position records, backups, the index and a shard's transfers. The removed fields of stored records are reserved | No finding |
| Names | `victim` in three tests | Renamed |
| | `IndexKeeper` and the `keepers` of `SurplusRemover` are everyday words for `IndexManager` and `retained_holders`. `TransferPruner` has `partners` and `survivors`, and the cut index has `detours`. *Witness* means both a node and a cycle's transfers, and *relay* both a node of the transport and one of a stage | Left: the headers are widely included, and *witness* is in the manual and in stored keys |
| Comments | Many are fragments that name neither their subject nor a parameter, such as "Of one partition in one call" | 20 in source files are rewritten. The habit remains in the headers |
| | Seven headers and two protobuf files cite pages that have moved to `docs/internals/` | Corrected |
| Messages | 14 string literals were broken into fragments such as `"or "`, which hid them from `grep` | Joined; the texts are the same |
| Foreign words | The sources and the manual cite no issue number, and no tool or path of the development machine. `.ci/run` has a default for the public data outside the repository | Left: a variable overrides it |

## The earlier list of design debts

| Debt | State |
|---|---|
| Derive `Job::stall` in one function | **Open, and larger:** 16 files write it instead of 14, and `manifest_stall`, `deferral_stall` and `JobRunner::step_stall_` have joined it. The field is also an input: `JobRunner` reads it to defer a job, to lift exclusions and to fall back to `join`, and `IndexKeeper` to free disk space. So the order of the writes is behavior. `SearchScheduler::find_stall` shows the way: make it a method of `JobStep`, one step at a time |
| Pass each class what it uses of `CoordinatorContext` | **Open, and larger:** 48 headers take it as mutable, against 36 at 7a19867 by the same count. The pure planners, such as `replica_relief.cc`, show the way |
| `JobStore` | **Partly done:** 668 lines and 34 public methods, after `JobTable` and `job_record.cc` were split off. Loading, importing and archiving are the next three parts |
| Five estimates of a node's speed | **Partly done:** `NodeSpeedTable` serves the pipeline, the pieces and both strategies. `SlowNodeDetector` and `StealTimeTable` measure the CPU share, and `PartitionAssigner` and `CellAssigner` combine these in two different ways |
| The replication policy in three places | Done: `ReplicationPolicy` |
| One undecidable row repeats the read stage with all text unsplit | Done: only its file, and all text only if a second read finds another |
| Tests that pin source text | Open: `planted_bugs.py` still does |
| Six names | Done |
