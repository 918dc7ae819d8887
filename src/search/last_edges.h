#pragma once

#include "graph/direction.h"
#include "search/vertex_key.h"

namespace roundtrip {

// The last edges of the half paths, by Direction. The key's vertex is the meeting vertex, and its value the
// edge's other end, the source.
using LastEdges = std::array<Array<VertexKey>, 2>;
using EdgeSpans = std::array<std::span<const VertexKey>, 2>;

inline EdgeSpans view_edges(const LastEdges& edges) { return {edges[kForward], edges[kBackward]}; }
inline Direction get_larger_side(const EdgeSpans& edges) {
  return edges[kForward].size() < edges[kBackward].size() ? kBackward : kForward;
}

}  // namespace roundtrip
