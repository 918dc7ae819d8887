// What the coordinator computes before and after an ingest attempt. Pure.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "ingest/ingest.pb.h"

namespace roundtrip {

// From file sizes and formats alone; the true count may be several times smaller.
uint64_t estimate_row_count(const FrozenInput& input);

// The worker count, from 1 to `worker_count_max`, beyond which all-to-all overhead outweighs parallelism.
// The caller raises it to the size of select_reader_nodes.
uint32_t select_ingest_worker_count(const FrozenInput& input, uint32_t worker_count_max,
                                    uint64_t worker_memory_bytes);

// A subset of `live_nodes` that holds every node-local file; each of them must host a worker. Empty for
// shared input. Throws kUnavailable, naming the file and its nodes, if a file has no copy on a live node.
std::vector<std::string> select_reader_nodes(const FrozenInput& input,
                                             std::span<const std::string> live_nodes);

// One request per worker, with balanced splits; worker i runs on worker_nodes[i]. Throws kUnavailable as
// select_reader_nodes does.
std::vector<IngestRequest> plan_ingest(const InputSpec& spec, const FrozenInput& input,
                                       std::span<const std::string> worker_nodes);

// `results` is ordered by worker index.
IngestSummary merge_ingest_results(std::span<const IngestResult> results);

}  // namespace roundtrip
