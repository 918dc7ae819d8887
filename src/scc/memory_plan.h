#pragma once

#include <cstdint>

#include "graph/graph.pb.h"

namespace roundtrip {

// A row of an OrderedGraph takes as much memory as this many edges.
inline constexpr uint64_t kEdgesPerRowWeight = 6;
// The forward search for the core uses this many in-edges of each vertex.
inline constexpr uint64_t kSampledInEdgeCount = 3;

// How a worker divides what its per-vertex arrays leave of the budget.
struct SccMemoryPlan {
  uint64_t sample_bytes = 0;  // for the sampled out-edges, both encoded and decoded
  uint64_t sample_edge_capacity = 0;
  uint64_t label_capacity = 0;   // of the SetSender of a PivotTraversal
  uint64_t weight_capacity = 0;  // of one range of an OrderedGraph
  uint64_t gather_edge_capacity = 0;
  uint64_t fetch_bytes = 0;  // for one batch of remote reads
};

// Throws kOutOfMemory if `memory_bytes` is below get_scc_memory_bytes_min.
SccMemoryPlan plan_scc_memory(const GraphShard& totals, uint32_t shard_count, uint64_t memory_bytes);

// Throws kOutOfMemory, with the budget that would suffice, if `weight` exceeds the capacity of `plan`.
void check_weight_capacity(const SccMemoryPlan& plan, uint64_t weight, uint64_t memory_bytes);

// Likewise for labeling `member_count` accounts that share their components, with `candidate_bytes` of
// requests.
void check_labeling_memory(const GraphShard& totals, uint32_t shard_count, uint64_t member_count,
                           uint64_t candidate_bytes, uint64_t memory_bytes);

}  // namespace roundtrip
