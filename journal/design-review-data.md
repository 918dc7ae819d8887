# Design review of the data modules

The reviewer is a model that wrote none of the code. It read all sources of `ingest`, `scc`, `partition`, `graph`,
`exchange`, `results` and `generator` at 8ad0550, with `docs/input.md`, `docs/internals/scc.md` and `docs/internals/formats.md`. Their unit
tests were searched for duplicates and vocabulary, and read in part. The criteria: one job per file and class, no
repeated logic, no dead code, library calls for plumbing, standard names, and documents that are true of the code.

## Bugs

Each has a test that failed before the fix.

| Input | Before | Now |
|---|---|---|
| A comment below the header that opens a quoted field, such as `# a,"b` | The parser joined it with the lines up to the next quote. If the result had the expected field count, it was ignored as a comment, and **those rows were lost silently**. Only the case of a wrong field count was guarded | A bad row, with its line |
| The amount `+-5` | Read as -5 | A bad row |
| The time `9999-12-31` | Rejected as "not ISO 8601" | The message names the years 1678 to 2261 |

## Changes

| Finding | Change |
|---|---|
| Shards and pieces each had a writer and a reader of the same account frames, and the SCC phase a third loader | `graph/account_frames.h` |
| Eight files packed two 32-bit values into a sort key, with their own shifts or helpers | `graph/packed_key.h` |
| Three modules parsed `s3://` | `base/s3_uri.h` |
| Second copies of `sort_unique_keys`, `is_digit`, `get_opposite` and a test helper | Removed |
| `estimate_ingest_memory_bytes`, `get_step_count` and `FrameReader::is_at_end` had no caller | Removed |
| `TextReader` buffered the file, searched for split boundaries and parsed | `text_window.h`, `split_boundary.h`, and the parser |
| `listing.cc` expanded globs and hashed files; `input_file.h` had the file system and the stream | `path_expansion.h`, `input_stream.h` |
| The segment writer and the lister included the reader, for totals and a type | `cycle_totals.h`; headers are written and checked in `block_format.cc` |
| `text_output.cc` rendered lines, ran threads and wrote two tables | `line_renderer.h`, `account_csv.cc` |
| The SCC phase and the results included the piece format for `Direction` | `graph/direction.h` |
| Two classes named `ShardWriter`, two unrelated `estimate_vertex_bytes`, and names such as `require` and `left_count` | Renamed |
| The documents promised the *first* five rejected rows, which are taken by worker; omitted the graph blobs, the supported years and the 2 GiB limit of a piece; and misstated the rule for hidden names in a glob and the account limit | Corrected |

User CPU seconds in three alternating runs, at a load average of 50 to 70, with equal digests:

| Work | Before | After |
|---|---|---|
| A job on 30M generated edges, k = 2, on 4 nodes | 9.56, 10.05, 9.56 | 9.66, 9.79, 9.14 |
| The client of `cycles`, for 97.6M cycles | 12.03, 11.85, 12.93 | 11.49, 11.52, 12.71 |

## Checks

**The plain parser against the full one.** Four samples (integer IDs, also with filters; text IDs; 30,000 rows with
tabs; 30,000 rows with bad rows, a comment and a repeated header) and their mechanical variants gave 243 jobs. Each ran on
two clusters, one with `PlainRows` disabled. Exit codes, error messages, counts, digests, rejected rows and warnings were
equal in all 243, of which 29 were refusals. Every variant with another graph than its sample's had a warning.

**Format 1.** The first block of `ReadsFormatVersion1` is byte for byte what the test of ac74320 pinned, but it is a
constructed block, and nothing opened a stored file. `stored_formats_test.cc` now has all six blobs that a build of ac74320
stored for one job. A data directory of that build, with 827,470 cycles in 47 segments, also opened under the new program:
`verify` passed, and `cycles`, `components` and `ranks` printed the same lines.

**Fuzzers.** Three minutes each on one core, before and after the changes, with no finding:

| Fuzzer | Inputs before | Inputs after |
|---|--:|--:|
| `exchange` | 761,487 | 798,644 |
| `segment`, both versions | 478,699 | 491,713 |
| `text_layout` | 407,765 | 260,338 |

## Left

| What | Why |
|---|---|
| Own Parquet pages, `PlainRows`, the comparison of text IDs by words | Their gains are in `parquet-export.md`, `ingest-text-parsing.md` and `ingest-shuffle.md` |
| The ASCII test before Arrow's UTF-8 validation | It had no recorded gain. A microbenchmark on 22-byte IDs gave 1.6 ns against 2.6 to 3.0 ns, or about 1% of ingest by arithmetic |
| Two vectorized digit parsers, in `account.cc` and `plain_rows.cc` | One takes any text of up to 19 digits; the other needs padding and checks a whole column at once |
| `Endpoint` has credit, sequence numbers, steps and forwarding | They share the state of a link, and dividing a protocol that the fault tests have covered risks more than it gains |
| `--scc-gather-limit` | Only tests set it, but small graphs reach the distributed steps in no other way |
| `VertexKey` in the search; `divide_rounding_up` in the planner and in `partition/planning.cc` | One line each, with one copy outside this review |
| The loops over seeds in the SCC, partition and search tests | Only their shape is alike |
| A repeated header in another letter case is a transfer | IDs are exact text. Among numeric IDs it gives a warning; among text IDs it does not |
| No fuzzer reaches `TextReader` or `PlainRows` | `text_layout` covers only the layout. A unit test compares both parsers on random text |
