#pragma once

#include "scc/worker.h"

namespace roundtrip {

// Gives every vertex a distinct pseudorandom color, and propagates the smallest color forward and backward. A
// vertex that ends with the same color in both directions is in the component of that color's vertex, and is
// finished. Vertices of one component end with the same pair of colors, so edges between different pairs are
// removed too. At least one component of every weakly connected part is finished.
//
// Returns false, and changes nothing, if the colors still move after `sparse_round_limit` sparse rounds.
bool try_split_by_colors(SccWorker& worker, ResidualGraph& graph, uint64_t sparse_round_limit);

}  // namespace roundtrip
