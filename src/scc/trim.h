#pragma once

#include "scc/worker.h"

namespace roundtrip {

// Repeatedly removes the vertices without in-edges or without out-edges; each is a component by itself. Stops
// after `sparse_round_limit` sparse rounds, because a path loses only two vertices in a round.
void trim_graph(SccWorker& worker, ResidualGraph& graph, uint64_t sparse_round_limit);

}  // namespace roundtrip
