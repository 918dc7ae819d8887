// Divides the input among `read` tasks. Pure.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "ingest/stages/tasks.pb.h"
#include "pipeline/stage.h"

namespace roundtrip {

// From file sizes and formats alone; the true count may be several times smaller.
uint64_t estimate_row_count(const FrozenInput& input);
uint64_t estimate_row_count(const ReadArguments& task);

// The nodes that hold `file`, sorted; empty if every node can read it.
std::vector<std::string> list_holders(const FrozenFile& file);
// Throws kUnavailable, naming the file and its nodes, if a file has no copy on `live_nodes`.
void check_files_reachable(const FrozenInput& input, std::span<const std::string> live_nodes);

// At least one task. They have about the same cost, unless a compressed text file, which cannot be split,
// exceeds it. The most expensive are first.
std::vector<ReadArguments> plan_read_tasks(const FrozenInput& input, const PipelineShape& shape);

}  // namespace roundtrip
