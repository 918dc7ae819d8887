// Most edges of a transfer graph lie in one component. This step finds a large, strongly connected set of
// vertices, the core, by a forward and a backward traversal from hubs (Fleischer, Hendrickson and Pinar,
// 2000), and contracts it. The core need not be a whole component, so the traversals may stop early and the
// forward one may use a sample of the edges. That saves transposing the graph, which costs more than this
// whole step.
//
// Contracting the core into one vertex would give one worker an edge for each of its neighbors. Instead each
// worker's proxy stands for the core, and the proxies form a ring.
#pragma once

#include <vector>

#include "scc/worker.h"

namespace roundtrip {

// Returns, by local index, whether a vertex is in the core. Afterwards such a vertex has no edge in `graph`
// and belongs to the component of the proxies. `in_edges` has a row for the proxy.
std::vector<bool> contract_core(SccWorker& worker, Adjacency in_edges, ResidualGraph& graph);

// The sample can miss a whole community that few edges enter. This traversal from the proxies uses all edges
// of `graph`, and finishes their component unless that is too deep or too small to be worth it.
void finish_core_component(SccWorker& worker, ResidualGraph& graph);

}  // namespace roundtrip
