// Two backward traversals of an OrderedGraph. A worker exhausts its frontier within a round, so only a path's
// crossings between ranges cost rounds. Both are collective, and exact whatever `sparse_round_limit` is.
#pragma once

#include <vector>

#include "scc/order_labels.h"
#include "scc/tarjan.h"

namespace roundtrip {

// A root is a vertex at distance 0. It reaches all vertices with its rank in their label, so those of them
// that reach it are in its component. Returns that root by local index, or kNoVertex.
Array<Vertex> search_from_roots(SccWorker& worker, const OrderedGraph& graph, const Array<OrderLabel>& labels,
                                uint64_t sparse_round_limit);

// Repeatedly removes the local components without out-edges; each is a whole component. Returns, by local
// component, whether it was removed.
std::vector<bool> trim_sinks(SccWorker& worker, const OrderedGraph& graph, const LocalComponents& components,
                             uint64_t sparse_round_limit);

}  // namespace roundtrip
