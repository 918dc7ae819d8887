# Review against the manuals

A model read the use of etcd, Arrow and the file system calls at `31bbe31` against the documents below. It supplements
[the independent review](independent-review.md), which opened no manual. Nothing was built and no node was run. Points
marked "run" were tried on Arrow 25.0.0 through its Python binding.

## Documents opened

| Subject | Documents |
|---|---|
| etcd 3.4 (`etcd-io/website`) | `learning/api.md` up to the Watch API, `learning/api_guarantees.md`, `dev-guide/api_grpc_gateway.md`, `dev-guide/limit.md`, `op-guide/maintenance.md`, `op-guide/configuration.md` |
| Arrow and Parquet | `docs/source/cpp/csv.rst` and `parquet.rst` of `apache/arrow`; `Encodings.md` of `apache/parquet-format` |
| Arrow 25.0.0 headers, the relevant declarations | `arrow/csv/{parser,options,invalid_row}.h`, `arrow/io/{interfaces,compressed}.h`, `arrow/filesystem/{filesystem,s3fs}.h`, `arrow/compute/cast.h`, `arrow/util/value_parsing.h`, `parquet/arrow/reader.h`, `parquet/{properties,types,column_writer,column_page,file_writer}.h`; the AWS SDK's `ClientConfiguration.h` |
| Linux man-pages 6.03 | fsync(2), sync_file_range(2), close(2), and rename(2) up to its list of errors |
| Source excerpts of unknown version | etcd's comparisons and transaction checks; Arrow's decompression, local `stat` and S3 setup |

## Findings

All four were found at `31bbe31`, and have since been fixed as proposed. Only the first has a regression test.

| # | Location | Departure | Correction |
|---|---|---|---|
| 1 | `ingest/parquet_reader.cc:42` | INT96 times are read as nanoseconds, which overflow outside the years 1677 to 2262. Run: 9999-12-31 becomes 1816-03-29. `--since` and `--until` then select the wrong rows without an error | Read INT96 as microseconds; the filter then rejects such rows |
| 2 | `results/export_file.cc:111` | A new export directory is not synced in its parent, so fsync(2) does not guarantee that a finished export survives a power loss. The stored result is unaffected | Sync the parent of each created directory |
| 3 | `results/export_file.cc:167`, `api/export_directory.cc:102` | The removal of a surplus part file is not synced, so after a power loss the file may reappear in an export that has `_SUCCESS`. The manifest does not list it | Sync the directory after a removal |
| 4 | `docs/internals/metadata.md:39` | The steps for a full quota omit the compaction that precedes defragmentation in etcd's procedure | Add `etcdctl compact` |

## Points without a defect

| Location | Point | Verdict |
|---|---|---|
| `metadata/etcd_client.cc:22-79` | `/v3/` paths, Base64, integers as strings, the revision from the outer header | Conforms |
| `metadata/etcd_store.cc:22`, `fenced_store.cc:54` | A request without a reply has an unknown outcome | Conforms: a guarded write decides it before any retry |
| `metadata/fenced_store.cc:159-189` | Serializable reads may be stale; old revisions are compacted | Conforms: all pages use the revision of a new write, and compaction restarts the read |
| `metadata/election.cc:90-146` | Stale reads in the election | Conforms: they are hints, and the takeover compares both revisions atomically |
| `metadata/key_value_store.cc:12-96` | 128 operations, 1.5 MiB, no key written twice, prefix ends | Conforms. The manual also forbids overlapping deletions, which are not checked here |
| `metadata/etcd_client.cc:181` | Deletions are accepted under a quota alarm | Conforms |
| `metadata/member_layout.cc`, `etcd_member.cc:117` | Compaction by revision, the suggested maximum quota of 8 GiB, bootstrap flags, no inherited `ETCD_*` variables | Conforms |
| `storage/local_store.cc:99-113, 230-253` | File sync, rename, directory sync, then the acknowledgement; no retry of a failed sync | Conforms |
| `storage/file_system.cc:35, 62, 94` | Unchecked `close` and `sync_file_range`; new directories | Conforms: a checked `fsync` decides durability, and parents are synced |
| `results/export_file.cc:134-139` | `fsync` on a reopened descriptor, after a checked `close` | Flushes the data. The manual does not promise that it reports a write-back error from before the reopening |
| `ingest/text_reader.cc:125-150` | The caller carries over incomplete rows and must not split CR LF | Conforms |
| `ingest/input_file.cc:117-147` | Short reads; truncated and concatenated gzip and Zstandard streams | Conforms. Run: every truncation of a two-member stream fails, except at the member boundary |
| `ingest/listing.cc:57-70` | The header allows `NotFound` for an unreachable path | The source returns an error for denied access, so a glob does not skip it |
| `ingest/parquet_reader.cc:38-56, 141-170` | Streaming settings, reader lifetime, column order, unsigned IDs above 2^63 | Conforms |
| `ingest/field_text.cc:35` | Overflow of an ISO 8601 time | The parser fails, and the row is rejected |
| `results/cycle_parquet.cc:30-185`, `export.cc:55` | Run headers, bit order, level length prefix, dictionary pages, uncompressed sizes, row group lifetime | Conforms |
| `results/export_file.cc:44` | The header asks callers to serialize S3 initialization | Not done here, but the source serializes it |
| `results/export_file.cc:49` | Arrow's header says that Linux ignores `request_timeout` | The source passes it to the SDK, whose header applies it as curl's low-speed time |

## Not found in these documents

The code depends on each of these, so an upgrade must test them again.

- etcd: comparisons on an absent key (confirmed in the source), the error for a future revision, the gateway's reply
  size limit, `--pre-vote`, and that a transaction with a failed condition or a deletion of nothing passes through the log.
- Arrow: that `InvalidRow::text` points into the parsed block, that `BlockParser` accepts quoted line ends without
  `newlines_in_values`, and that `Abort` never publishes an S3 object.

The documents from repositories are stored revisions and may differ from those of etcd 3.4.16 and Arrow 25.0.0. The
format of etcd's log (`metadata/etcd_log.cc`) was not reviewed.
