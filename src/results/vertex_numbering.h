#pragma once

#include "results/cycle_graph.h"

namespace roundtrip {

// Returns the distinct vertices of `graph` in the order of their first occurrence in list_vertices, and
// replaces each vertex of `graph` with its index in the result.
Array<Vertex> number_vertices(CycleGraph& graph);

}  // namespace roundtrip
