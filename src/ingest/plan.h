// Divides the input among `read` tasks. Pure.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "ingest/stages/tasks.pb.h"
#include "pipeline/stage.h"

namespace roundtrip {

// The nodes that hold `file`, sorted; empty if every node can read it.
std::vector<std::string> list_holders(const FrozenFile& file);
// Throws kUnavailable, naming the file and its nodes, if a file has no copy on `live_nodes`.
void check_files_reachable(const InputSnapshot& input, std::span<const std::string> live_nodes);

// At least one task. They have about the same cost, unless a compressed text file, which cannot be split,
// exceeds it. The most expensive are first. Time bounds may leave only a few adjacent files to decode, so
// with `has_time_bounds` adjacent files go to different tasks.
std::vector<ReadArguments> plan_read_tasks(const InputSnapshot& input, const PipelineShape& shape,
                                           bool has_time_bounds = false);

}  // namespace roundtrip
