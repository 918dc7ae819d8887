#pragma once

#include "graph/adjacency.h"

namespace roundtrip {

// If the rows hold in-edges, the components are numbered in topological order.
struct LocalComponents {
  Array<uint32_t> component_indexes;  // by row index
  Adjacency members;                  // the row indexes of each component
};

// Tarjan's algorithm with an explicit stack. Row i belongs to the vertex `first_vertex` + i, and neighbors
// without a row are ignored.
LocalComponents find_local_components(const Adjacency& graph, Vertex first_vertex = 0);

}  // namespace roundtrip
