#pragma once

#include "graph/packed_key.h"
#include "graph/vertex.h"

namespace roundtrip {

// A vertex and a 32-bit value in one integer, so that sorting groups the values by vertex.
using VertexKey = uint64_t;
inline VertexKey make_vertex_key(Vertex vertex, uint32_t value) { return pack_key(vertex, value); }
inline Vertex get_key_vertex(VertexKey key) { return get_high_half(key); }
inline uint32_t get_key_value(VertexKey key) { return get_low_half(key); }

}  // namespace roundtrip
