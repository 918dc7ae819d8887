// The programs of the ingest phase. ingest_stages.cc describes how they fit together.
#pragma once

#include "ingest/stages/tasks.pb.h"
#include "pipeline/task.h"

namespace roundtrip {

class ExclusionSet;

// The output channels of a task, which are also the input indices of its consumers.
inline constexpr uint32_t kEdgeChannel = 0;     // by shard
inline constexpr uint32_t kAccountChannel = 1;  // one destination: the keys of the shard, by local index

// The excluded accounts of the specification and of the task's input blob, if it has one.
std::shared_ptr<const ExclusionSet> get_exclusions(TaskContext& context, const IngestParameters& parameters);

// Arguments: ReadArguments. Writes (source key, target key) to the source's shard.
IngestTaskResult read_input(TaskContext& context, const IngestParameters& parameters);

// Arguments: ReadArguments. Returns only the file versions.
IngestTaskResult verify_input(TaskContext& context, const IngestParameters& parameters);

// Writes (target key, varint difference from the previous source index, modulo 2^32) to the target's shard,
// and the sources to kAccountChannel.
IngestTaskResult number_sources(TaskContext& context, const IngestParameters& parameters);

// Writes the shard. With `may_check_spellings`, it also writes all its accounts to kAccountChannel.
IngestTaskResult build_shard(TaskContext& context, const IngestParameters& parameters);

}  // namespace roundtrip
