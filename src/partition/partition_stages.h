// The partition phase: drops the edges between components, ranks the vertices that can lie on a cycle, builds
// the pieces of graph/graph_piece.h and plans the start-vertex ranges. See docs/internals/partition.md.
#pragma once

#include "partition/community_packing.h"
#include "partition/partition.pb.h"
#include "pipeline/task.h"
#include "scc/scc.pb.h"

namespace roundtrip {

struct PartitionOptions {
  uint32_t partition_count = 1;
  // If the graph has communities, one of these replaces partition_count: that of the placement with the
  // lowest cost. The communities are sought for the first.
  std::vector<uint32_t> community_partition_counts = {partition_count};
  std::function<double(const PlacementEstimate&)> estimate_cost = [](const PlacementEstimate& placement) {
    return (1 + placement.cut_edge_share) * placement.load_ratio;
  };
  // For GraphLayout::fits_memory_once.
  bool fits_memory_once = false;
  // Of the graph whose pieces are to be recomputed. It overrides the options above.
  std::optional<GraphLayout> original_layout;
  // Returns the nodes that should store a piece. Empty for the default placement.
  std::function<std::vector<std::string>(uint32_t piece_index, const GraphLayout& layout)> place_piece;
  // Approximate; the plan has fewer ranges if the graph has fewer vertices or a few vertices dominate.
  uint32_t range_count = 1;
  uint32_t max_length = 6;
  // Distinct IDs as the shards spell them; see through_accounts.h.
  std::vector<std::string> through_accounts;
  PipelineShape shape;
  // A smaller graph is not placed by community.
  uint64_t clustered_edge_count_min = 500'000;
};

// `shards` and `components` are in shard order. The ranks depend only on the edge set, the shard count, and
// the resulting GraphLayout.
StagePlanner make_partition_planner(std::vector<GraphShard> shards, std::vector<SccResult> components,
                                    PartitionOptions options);

PartitionResult merge_partition_stages(std::span<const StageResults> stages);

std::span<const TaskProgram> list_partition_programs();

// The TaskContext::memory_bytes of the tasks of `shard`.
uint64_t estimate_partition_memory_bytes(const GraphShard& shard);

// An upper estimate of the memory of all pieces together, for choosing the partition count G. A partition
// takes about 1/G of it, up to 5% more with communities, plus at most the rows of one hub;
// PieceRecord::memory_bytes has the exact figure. The pieces of a time-ordered job have no edges, and
// estimate_transfer_memory has what they need in addition.
uint64_t estimate_ranked_graph_bytes(std::span<const GraphShard> shards, const ComponentTotals& totals,
                                     bool is_time_ordered = false);

}  // namespace roundtrip
