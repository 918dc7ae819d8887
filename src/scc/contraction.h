// Contracts strongly connected sets of an OrderedGraph without moving their in-edges, which may exceed any
// worker's memory. The set's representative takes all out-edges. The in-edges on another worker stay there,
// in the row of one member, whose only out-edge leads to the representative. That preserves reachability
// among the other vertices, and any cycle through such a member passes through its representative.
#pragma once

#include <vector>

#include "scc/ordered_graph.h"
#include "scc/tarjan.h"

namespace roundtrip {

// Collective. Contracts each local component, together with the `roots` of its members, and records that in
// the forest `worker.representatives`. Drops the local components that are `is_finished`, and orders each
// range topologically. Rows are concatenated only up to `degree_max` edges.
void contract_components(SccWorker& worker, OrderedGraph& graph, const LocalComponents& components,
                         Array<Vertex> roots, const std::vector<bool>& is_finished, uint64_t degree_max);

}  // namespace roundtrip
