// The loops that touch every scanned edge, vectorized for the instruction set found at run time. They read
// and write whole vectors, so every array must be padded, as the memory of an Array is.
#pragma once

#include "search/query/row_codec.h"
#include "search/query/vertex_filter.h"
#include "search/slice.h"

namespace roundtrip {

struct Row {
  bool is_omitted() const { return neighbors == nullptr; }

  const uint8_t* neighbors;  // by descending vertex, in a RowCodec
  uint32_t size;             // of an omitted row: before the class and the filter
};

struct NeighborPredicate {
  Vertex min_vertex = 0;
  VertexClass vertex_class;
  VertexFilter filter;
};

// Writes the neighbors that satisfy `predicate` to `target`, and sets each row's size to their number.
// Returns the end of the output. The predicate has a class or a filter, never both.
uint8_t* copy_rows(VertexCodec codec, std::span<Row> rows, const NeighborPredicate& predicate,
                   uint8_t* target);

// Like copy_rows, but writes the fingerprints of the neighbors from `min_vertex` on.
uint8_t* copy_fingerprints(VertexCodec codec, std::span<Row> rows, Vertex min_vertex, RowCodec target_codec,
                           uint8_t* target);

// Writes the neighbors of `rows` to `target`, and returns their end.
Vertex* decode_rows(RowCodec codec, std::span<const Row> rows, Vertex* target);

// Replaces the contents of `words` with a filter of `vertices`.
VertexFilter build_filter(std::span<const Vertex> vertices, VertexFilter::Shape shape, VertexHash hash,
                          Buffer& words);

// Replaces the contents of `indexes` with those of the vertices that `filter` may contain, in ascending
// order.
void list_contained(const VertexFilter& filter, std::span<const Vertex> vertices, Array<uint32_t>& indexes);

}  // namespace roundtrip
