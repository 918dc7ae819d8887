// The state that the steps of the SCC phase share. Every step is collective.
#pragma once

#include "exchange/worker_context.h"
#include "graph/adjacency.h"
#include "scc/memory_plan.h"
#include "scc/shard_layout.h"

namespace roundtrip {

struct VertexLocation {
  uint32_t worker_index;
  uint32_t index;
};

struct SccWorker {
  // Throws kOutOfMemory if the local shards do not fit the budget.
  SccWorker(WorkerContext& worker_context, const ShardLayout& layout);

  Vertex get_vertex(uint32_t index) const { return numbering.make_vertex(index, worker_index); }
  VertexLocation locate_vertex(Vertex vertex) const {
    return {numbering.get_shard(vertex), numbering.get_local_index(vertex)};
  }
  // The proxy is a vertex without an account, after the worker's accounts. See scc/core.h.
  uint32_t get_proxy_index() const { return row_count - 1; }

  // Adds the time since the previous call to `step_seconds`.
  void finish_step(std::string_view name);

  WorkerContext& context;
  Exchange& exchange;
  VertexNumbering numbering;
  uint32_t worker_index;
  uint32_t row_count;      // the worker's accounts and its proxy
  uint32_t row_count_max;  // over all workers
  SccMemoryPlan memory;
  // By local index: a vertex of the same component, which starts as the vertex itself. These pointers form a
  // forest, and in the end all vertices of a component point to the same one.
  Array<Vertex> representatives;
  std::string step_seconds;  // for the log
  double step_start_time;
};

// One round that sets the representatives of any workers' vertices.
class RepresentativeWriter {
 public:
  explicit RepresentativeWriter(SccWorker& worker);

  void set_representative(Vertex vertex, Vertex representative) {
    const VertexLocation location = worker_.locate_vertex(vertex);
    round_.send(location.worker_index, pack_key(location.index, representative));
  }
  void finish() { round_.finish(); }

 private:
  SccWorker& worker_;
  Round round_;
};

}  // namespace roundtrip
