// Divides the input among `read` tasks. Pure.
#pragma once

#include <string>
#include <vector>

#include "ingest/stages/tasks.pb.h"
#include "pipeline/stage.h"

namespace roundtrip {

// The nodes that hold `file`, sorted; empty if every node can read it.
std::vector<std::string> list_holders(const FrozenFile& file);

// At least one task. They have about the same cost, unless a compressed text file, which cannot be split,
// exceeds it. The most expensive are first.
std::vector<ReadArguments> plan_read_tasks(const FrozenInput& input, const PipelineShape& shape);

}  // namespace roundtrip
