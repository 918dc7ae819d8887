// A worker reads its part of a layer in chunks of bounded size.
#pragma once

#include "search/messages/search_scope.h"

namespace roundtrip {

// The neighbors from `min_vertex` on of the vertex that has `index` in the partition.
uint32_t count_neighbors(const GraphPartition& partition, Direction side, uint32_t index, Vertex min_vertex);

// Some rows, as keys.
struct LayerChunk {
  std::span<uint32_t> get_targets() { return {reinterpret_cast<uint32_t*>(rows.data()), edge_count}; }
  // Leaves only the targets that pass `filter`, and one source for each.
  void select_edges(const VertexFilter& filter);
  // Leaves only the targets that pass `filter` or are in `range`, still as rows.
  void retain_edges(const VertexFilter& filter, KeyRange range);
  // For storing the chunk as part of the layer at `depth`.
  bool try_allocate(const SearchScope& scope, Direction side, unsigned depth);
  size_t get_memory_bytes() const { return sources.size_bytes() + rows.size(); }

  Array<uint32_t> sources;
  Buffer rows;  // see read_rows
  size_t edge_count = 0;
};

// Passes to `visit` the edges into `targets` out of `sources`, which ascend. No chunk is empty.
void read_row_chunks(const SearchScope& scope, Direction side, RowOptions targets, KeySpan sources,
                     const std::function<void(LayerChunk&)>& visit);
// Passes to `visit` the edges at `depth` out of `sources`, which ascend. No chunk is empty.
void read_layer_chunks(const SearchScope& scope, Direction side, unsigned depth, KeySpan sources,
                       const std::function<void(LayerChunk&)>& visit);

}  // namespace roundtrip
