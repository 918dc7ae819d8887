#pragma once

#include <vector>

#include "search/walks/walk_graph.h"

namespace roundtrip {

// Draws closed walks of `graph`, which has some, uniformly at random. Returns the vertices that they repeat
// most often, in ascending order, or nothing if enough of them are simple.
std::vector<Vertex> sample_repeated_vertices(const WalkGraph& graph);

}  // namespace roundtrip
