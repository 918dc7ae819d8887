# Design review: cluster, API, command line, network, base

The reviewer is a model that wrote none of the code. It read all C++ and protobuf sources of the five modules,
`docs/internals/cluster.md` and `docs/internals/network.md`. Of their unit tests it read the names and a few files. It did not read
`status_page.html`, and it timed nothing: the search's path lost one string copy per request and one atomic increment
per frame, and is otherwise the same.

A textual duplicate finder reported only similar lists of constants and fields. The duplicates below were found by reading.

## Bugs

| Finding | Change | Test |
|---|---|---|
| The API and the coordinator both defined `roundtrip::BlobCatalog`. That violates the one-definition rule. The release objects that were inspected have no symbol for either destructor, so nothing failed; a build that emits them would keep one | The API's is `ResultBlobCache` | The target `all_headers` compiles every header in one translation unit |
| `node --listen HOST:65535` wrapped the API port to 0 and published `http://HOST:0`. Port 0 gave the node the address `HOST:0` | Both are refused | `command_line_test.cc` |
| `docs/internals/network.md` said that the handshake checks the cluster ID. No node ever set that option; the term guard checks it | The option is gone, and the page corrected | |

## Changes

| Criterion | Finding | Change |
|---|---|---|
| Layout | `coordinator/`, `api` and `cli` each had 40 to 50 files side by side | Subdirectories by role; `add_module` recurses, which removed a special case |
| Two jobs | `Coordinator` tracked nodes and executed requests | `ClientRequestHandler`; `Membership` stores its own records |
| | `ClusterClient` held the lease cache, which had no unit test | `ComponentCache`, with tests |
| | `credentials.cc`, `job.h`, `job_spec.h`, `wake_signal.h`, `result_download`, `local_cluster` | `tls_context`, `credential_file`, `stall`, `job_status`, `clock.h`, `result_export`, `cluster_status` |
| | Shared options were defined in three command files; two test files had four or five subjects | `commands/command.cc`; one test file per subject |
| Duplicates | Futex wait, atomic file replacement, record parsing, random ID, sum of a `CycleTotals` | One copy each |
| Dead code | `Responder::get_peer`, the message counter, `find_header`, `get_compute_pool`, `JobComponents::shards`, `Range::cycle_count` | Removed |
| Names | `is_warm` changed state; `free_slot`, `get_all`, `kForgivenShare`, `kSilent` and others were vague or metaphors | Renamed |
| Comments | One denied the locking that `try_write_frame` needs; one cited a file that does not exist; four more were stale | Corrected |
| Manual | Six crash points were missing, and so was the delay before a deleted job's name is free | Added |

## Left as it is

| Finding | Reason |
|---|---|
| Streams of cycles are outside the memory plan. The [independent review](independent-review.md) measured 348 MiB on a node of 256 MiB with eight streams beside a job | A decoded block stays in memory while the client reads, so a lease per block does not help. Taking work memory would let a slow client delay a job, or allow one stream where the manual promises eight; reserving it would take half of a small node. The manual now states the excess. A fix needs an enumeration that can release its block and resume. 335d2b7 later built that |
| `storage/blob_service.cc` has a twin of `catch_error` | It maps `bad_alloc` to `kInternal`, which is retried, whereas `kOutOfMemory` can fail a job. Merging them changes behaviour |
| Two loops merge adjacent rank intervals (`job_report.cc`, `result_selection.cc`) | Four lines each, over different containers |
| The graph ID is cut from a blob ID in the partition assigner and in repair; two steps log `attempt_failed` alike; `divide_rounding_up` is also in the planner; `search_forecast` also checks the disks | Those files were being changed for other reasons during the review |
| `http_server.cc` branches on TLS at each read and write | The two streams have different types, and a wrapper would be longer |
| URL parsing, framing and the TLS BIO are written by hand | The URL code is small and tested. For the transport, see [transport](transport.md) |
