#pragma once

#include <vector>

#include "search/walks/walk_graph.h"

namespace roundtrip {

// Both draw closed walks of `graph`, which has some, uniformly at random.
bool has_enough_simple_walks(const WalkGraph& graph);
// The vertices that the walks repeat most often, in ascending order.
std::vector<Vertex> sample_repeated_vertices(const WalkGraph& graph);

}  // namespace roundtrip
