#pragma once

#include "graph/vertex.h"

namespace roundtrip {

Array<Vertex> concatenate_columns(const auto& columns) {
  size_t size = 0;
  for (const std::span<const Vertex> column : columns) size += column.size();
  Array<Vertex> vertices;
  vertices.reserve(size);
  for (const std::span<const Vertex> column : columns) vertices.append(column);
  return vertices;
}

// Returns the distinct vertices of `columns` in the order of their first occurrence, and replaces each vertex
// of `columns` with its index in the result.
Array<Vertex> number_vertices(std::span<const std::span<Vertex>> columns);

}  // namespace roundtrip
