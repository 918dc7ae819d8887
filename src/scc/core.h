// Most edges of a transfer graph lie in one component. This step finds a large, strongly connected set of
// vertices, the core, by a forward and a backward traversal from hubs (Fleischer, Hendrickson and Pinar,
// 2000), and contracts it. The core need not be a whole component, so the traversals may stop early and the
// forward one may use a sample of the edges. That saves transposing the graph, which costs more than this
// whole step.
//
// Contracting the core into one vertex would give one worker an edge for each of its neighbors. Instead each
// worker's proxy stands for the core, and the proxies form a ring.
#pragma once

#include "scc/worker.h"

namespace roundtrip {

// Checkpoints store these values.
enum class CoreRelation : uint8_t {
  kUnknown = 0,      // has no edge into the core
  kNonAncestor = 1,  // has no path to the core
  kAncestor = 2,     // has a path to the core
  kMember = 3,
};

// Returns the relation of each local index. `in_edges` has a row for the proxy, and is only borrowed.
Array<CoreRelation> find_core(SccWorker& worker, Adjacency& in_edges);

// Replaces the members of the core by the proxies, which leaves them without edges.
void contract_core(SccWorker& worker, const Array<CoreRelation>& relations, Adjacency& in_edges);

}  // namespace roundtrip
