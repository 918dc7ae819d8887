#pragma once

#include "scc/worker.h"

namespace roundtrip {

// Sends all edges to worker 0, which runs Tarjan's algorithm, and assigns the representatives of their
// vertices. `in_edges` may have self-loops. The edge count must be within worker 0's gather capacity.
void gather_components(SccWorker& worker, Adjacency in_edges);

}  // namespace roundtrip
