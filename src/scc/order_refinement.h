// Finds the components of a graph of any depth by refining an approximate topological order. In an iteration,
// every vertex moves to just after its highest ancestor in a forest of in-edges, and each worker gets one
// range of the new order. Paths and cycles thereby become local, where Tarjan's algorithm orders and
// contracts them.
//
// It terminates on every graph. A cycle in the forest is contracted once the round limit, which grows, lets
// the search complete. Without contractions, a vertex moves at most once after its ancestors have stopped
// moving, and a topological order leaves no edge.
#pragma once

#include "scc/order_labels.h"

namespace roundtrip {

// Every method is collective.
class OrderRefinement {
 public:
  // A worker takes at least `range_weight_min`, so a small graph ends on one worker.
  OrderRefinement(SccWorker& worker, Adjacency in_edges, uint64_t range_weight_min);

  // The sum of all row weights. The components are known once it is zero.
  uint64_t get_weight() const { return weight_; }
  // Extends the forest `worker.representatives`, whose paths the caller must compress.
  void run_iteration();
  // In place of the first iteration, contracts the sets of `worker.representatives` and sorts them by an
  // earlier result of find_positions.
  void restore_order(Array<uint32_t> positions);
  // Compresses the paths, and returns the position of each vertex's representative in the order, or kNoVertex
  // if its component is finished.
  Array<uint32_t> find_positions();

 private:
  void measure_weight();
  uint32_t get_range_count() const;
  uint64_t get_degree_max() const;
  void apply_labels(Array<OrderLabel> labels);

  SccWorker& worker_;
  OrderedGraph graph_;
  uint64_t weight_ = 0;
  uint64_t range_weight_min_;
  uint64_t iteration_count_ = 0;
};

}  // namespace roundtrip
