// The state that the steps of the SCC phase share. Every step is collective.
#pragma once

#include <array>

#include "exchange/worker_context.h"
#include "graph/adjacency.h"
#include "graph/direction.h"
#include "scc/memory_plan.h"
#include "scc/shard_layout.h"

namespace roundtrip {

// The vertices whose components are still unknown, and their edges: both directions hold the same edges,
// without duplicates or self-loops. A vertex without edges is finished.
struct ResidualGraph {
  std::array<Adjacency, 2> rows;  // by Direction
  uint64_t edge_count = 0;        // over all workers

  uint64_t get_degree(uint32_t index) const {
    return uint64_t{rows[kForward].get_degree(index)} + rows[kBackward].get_degree(index);
  }
};

struct SccWorker {
  // Throws kOutOfMemory if the local shards do not fit the budget.
  SccWorker(WorkerContext& worker_context, const ShardLayout& layout);

  Vertex get_vertex(uint32_t index) const { return numbering.make_vertex(index, worker_index); }
  // The proxy is a vertex without an account, after the worker's accounts. See scc/core.h.
  uint32_t get_proxy_index() const { return row_count - 1; }

  WorkerContext& context;
  Exchange& exchange;
  VertexNumbering numbering;
  uint32_t worker_index;
  uint32_t row_count;      // the worker's accounts and its proxy
  uint32_t row_count_max;  // over all workers
  SccMemoryPlan memory;
  // By local index: a vertex of the same component, and the same one for all its vertices. It starts as the
  // vertex itself.
  Array<Vertex> representatives;
};

}  // namespace roundtrip
