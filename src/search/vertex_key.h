#pragma once

#include <array>

#include "graph/graph_piece.h"

namespace roundtrip {

// A vertex and a 32-bit value in one integer, so that sorting groups the values by vertex.
using VertexKey = uint64_t;
inline VertexKey make_vertex_key(Vertex vertex, uint32_t value) { return uint64_t{vertex} << 32 | value; }
inline Vertex get_key_vertex(VertexKey key) { return static_cast<Vertex>(key >> 32); }
inline uint32_t get_key_value(VertexKey key) { return static_cast<uint32_t>(key); }

// The last edges of the half paths, by Direction. The key's vertex is the meeting vertex, and its value the
// edge's other end, the source.
using LastEdges = std::array<Array<VertexKey>, 2>;
using EdgeSpans = std::array<std::span<const VertexKey>, 2>;

inline EdgeSpans view_edges(const LastEdges& edges) { return {edges[kForward], edges[kBackward]}; }
inline Direction get_larger_side(const EdgeSpans& edges) {
  return edges[kForward].size() < edges[kBackward].size() ? kBackward : kForward;
}

}  // namespace roundtrip
