#pragma once

#include "graph/adjacency.h"

namespace roundtrip {

// Tarjan's algorithm with an explicit stack, on a graph whose neighbors are row indexes. Returns for each
// vertex a vertex of its component, the same one for all of them.
Array<uint32_t> find_components_sequentially(const Adjacency& graph);

}  // namespace roundtrip
