// The ingest phase: from input files to the shards of graph/shard.h.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "ingest/ingest.pb.h"
#include "pipeline/task.h"

namespace roundtrip {

class ReadArguments;

struct IngestOptions {
  PipelineShape shape;
  uint32_t shard_count = 0;                  // 0 selects it from the size of the input
  std::optional<BlobRef> excluded_accounts;  // for load_excluded_accounts
  // Of the cycles for which a time-ordered job prunes its transfers.
  uint32_t min_length = 1;
  uint32_t max_length = 6;
  KeyFormat key_format = KEY_FORMAT_HEX_DIGITS;
};

// The bytes of the shards depend only on the set of kept rows, the options and the shard count.
//
// The planner throws kInvalidInput with "FILE: line N: cause" for bad input, and kUnavailable if a file
// changed in a way that a new run may survive.
StagePlanner make_ingest_planner(InputSpec spec, const InputSnapshot& input, IngestOptions options);
// With a given division of the input, and a `shard_count` that is not 0.
StagePlanner make_ingest_planner(InputSpec spec, const std::vector<ReadArguments>& read_tasks,
                                 IngestOptions options);

// `stages` are all that the planner returned.
IngestSummary merge_ingest_stages(std::span<const StageResults> stages);

// The nodes whose `read` tasks found another change token than the listed one. If there is none, the tasks
// have read the listed version of every file.
std::set<std::string> list_readers_of_unlisted_tokens(std::span<const StageResults> stages);

std::span<const TaskProgram> list_ingest_programs();

}  // namespace roundtrip
