// Shrinks the graph in a number of rounds that does not depend on its diameter. A step removes an independent
// set of low-degree vertices, and replaces each path u -> v -> w through a removed vertex v by the shortcut
// u -> w. That preserves reachability among the other vertices, and so their components. Once those are
// known, v joins the component that holds both a predecessor and a successor of it; if there is none, v is
// alone so far. A step removes about a third of a ring, a path or a two-way chain.
#pragma once

#include <vector>

#include "exchange/spill_queue.h"
#include "scc/worker.h"

namespace roundtrip {

struct EliminationLimits {
  // The most edges that eliminating one vertex may add, net of those that it removes.
  uint64_t added_edge_count_max = 0;
  // A step is not worth a rebuild of the graph if it removes less.
  uint64_t removed_edge_count_min = 0;
  uint64_t removed_vertex_count_min = 0;
};

class VertexEliminator {
 public:
  explicit VertexEliminator(SccWorker& worker) : worker_(worker), free_bytes_(worker.memory.history_bytes) {}

  // Returns false, and changes nothing, if no step meets `limits` and fits every worker's edge capacity.
  bool try_eliminate_vertices(ResidualGraph& graph, const EliminationLimits& limits);
  // Assigns the representatives of all eliminated vertices. Those of the other vertices must be final.
  void restore_vertices();

 private:
  // A batch is a sequence of 32-bit values. Per vertex: its local index, its out-degree, its in-degree, its
  // successors and its predecessors.
  struct Step {
    SpillQueue batches;
    uint64_t batch_count = 0;
  };

  void record_step(const ResidualGraph& graph, std::span<const uint32_t> indexes);
  void restore_batch(std::span<uint32_t> values);

  SccWorker& worker_;
  uint64_t free_bytes_;
  std::vector<Step> steps_;
};

}  // namespace roundtrip
