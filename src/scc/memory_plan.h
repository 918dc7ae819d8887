#pragma once

#include <cstdint>

#include "graph/graph.pb.h"

namespace roundtrip {

// How a worker divides what its per-vertex arrays leave of the budget.
struct SccMemoryPlan {
  uint64_t edge_capacity = 0;  // of each direction of the residual graph
  uint64_t queue_bytes = 0;    // for received edges; the rest spills
  uint64_t history_bytes = 0;  // for the rows of eliminated vertices; the rest spills
  uint64_t gather_edge_capacity = 0;
};

// Throws kOutOfMemory if `memory_bytes` is below estimate_scc_memory_bytes.
SccMemoryPlan plan_scc_memory(const GraphShard& shard, uint64_t memory_bytes);

// Throws kOutOfMemory, with the budget that would suffice, if `edge_count` exceeds the capacity of `plan`.
void check_edge_capacity(const SccMemoryPlan& plan, uint64_t edge_count, uint64_t memory_bytes);

}  // namespace roundtrip
