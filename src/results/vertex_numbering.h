#pragma once

#include "graph/vertex.h"

namespace roundtrip {

// Numbers distinct vertices from 0, in the order of their first occurrence.
class VertexNumbering {
 public:
  // `count` bounds the sum of the sizes of all columns until the next reset.
  void reset(size_t count);
  // Replaces each vertex of `column` with its number.
  void number_column(Array<Vertex>& column);
  // By number.
  std::span<const Vertex> get_vertices() const { return vertices_; }

 private:
  Array<uint32_t> slots_;  // numbers, with linear probing
  Array<Vertex> vertices_;
};

}  // namespace roundtrip
