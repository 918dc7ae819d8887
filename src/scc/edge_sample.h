#pragma once

#include "scc/worker.h"

namespace roundtrip {

// Collective. Selects up to three in-edges of each vertex, and returns them as rows of out-edges. That leaves
// almost every vertex of a small-world component reachable. A worker drops the edges beyond its capacity.
Adjacency sample_out_edges(SccWorker& worker, const Adjacency& in_edges);

}  // namespace roundtrip
