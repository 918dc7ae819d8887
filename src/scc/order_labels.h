// Every vertex selects one in-neighbor as its parent, and is labeled with its highest ancestor in that
// forest.
#pragma once

#include <compare>

#include "scc/ordered_graph.h"

namespace roundtrip {

// The one vertex that has `rank` reaches the labeled vertex in `distance` edges. A vertex's rank is one more
// than its position.
struct OrderLabel {
  uint32_t rank = 0;
  uint32_t distance = 0;

  auto operator<=>(const OrderLabel&) const = default;
};

// Collective. The parent is the in-neighbor that promises the highest label.
Array<OrderLabel> label_by_highest_ancestor(SccWorker& worker, const OrderedGraph& graph);

// Collective, for a graph whose order means nothing yet. The parent is a pseudorandom in-neighbor, and the
// label names the root of the tree.
Array<OrderLabel> label_by_random_forest(SccWorker& worker, const OrderedGraph& graph);

}  // namespace roundtrip
