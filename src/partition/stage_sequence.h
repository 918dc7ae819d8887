// The order of the stages, their channels, and when clustering stops. programs.cc has what their tasks do.
#pragma once

#include "partition/partition_stages.h"
#include "partition/stages.pb.h"

namespace roundtrip {

// What stays the same from stage to stage.
struct PartitionInput {
  std::vector<GraphShard> shards;
  std::vector<SccResult> components;
  PartitionOptions options;
  PartitionParameters parameters;  // of the first stage
  // To recompute a graph without GraphLayout::label_partition_count: no limit on weak ties, and a fixed
  // number of rounds on all edges.
  bool has_first_clustering_version = false;
  uint32_t piece_count_min = 0;
  uint64_t assembly_bytes = 0;  // of all pieces together
};

// As for a StagePlanner.
std::optional<StagePlan> plan_partition_stage(const PartitionInput& input,
                                              std::span<const StageResults> finished_stages);

}  // namespace roundtrip
