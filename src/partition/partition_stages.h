// The partition phase: drops the edges between components, ranks the vertices that can lie on a cycle, builds
// the pieces of graph/graph_piece.h and plans the start-vertex ranges. See docs/partition.md.
#pragma once

#include "partition/partition.h"
#include "pipeline/task.h"

namespace roundtrip {

// `shards` and `components` are in shard order. The ranks depend only on the edge set, the shard count, and
// the options `partition_count` and `groups_degrees`.
StagePlanner make_partition_planner(std::vector<GraphShard> shards, std::vector<SccResult> components,
                                    PartitionOptions options);

PartitionResult merge_partition_stages(std::span<const StageResults> stages);

std::span<const TaskProgram> list_partition_programs();

}  // namespace roundtrip
