// The forward rows that a depth-first search reads, in bounded memory. Short rows are fetched in batches and
// cached, and a long one is fetched in parts whenever it is read.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "results/cycle_graph.h"
#include "search/query/partition_query.h"

namespace roundtrip {

class RowCache {
 public:
  struct Row {
    bool is_long() const { return offset == UINT32_MAX; }

    uint32_t offset;
    uint32_t size;
  };
  // The class keys of the neighbors that have not been read of a long row.
  struct Cursor {
    bool is_at_end() const { return next_key > UINT32_MAX; }

    uint64_t next_key = 0;
  };

  RowCache(GraphReader& reader, size_t memory_bytes);

  // Rows may omit the neighbors below `min_vertex`, which must not decrease.
  void set_min_vertex(Vertex min_vertex) { min_vertex_ = min_vertex; }
  // The results of these three are valid until the next call of fetch_rows.
  const Row* find_row(Vertex vertex) const {
    const auto entry = rows_.find(vertex);
    return entry == rows_.end() ? nullptr : &entry->second;
  }
  std::span<const Vertex> get_neighbors(Row row) const { return {neighbors_.data() + row.offset, row.size}; }
  // The neighbors of the rows that were fetched after that of `vertex`.
  std::span<const Vertex> get_later_neighbors(Vertex vertex) const;

  // The number of vertices to pass to fetch_rows. Rows at one `depth` of a search have similar sizes.
  size_t get_batch_size(unsigned depth) const { return batch_sizes_[depth]; }
  // Adds the row of vertices[0], and those of as many following ones as fit a batch. May evict all others.
  void fetch_rows(std::span<const Vertex> vertices, unsigned depth);
  // Replaces `neighbors` with the next part, of about `size_max` at most, of a long row of `row_size`
  // neighbors.
  void fetch_part(Vertex vertex, uint32_t row_size, size_t size_max, Cursor& cursor,
                  Array<Vertex>& neighbors);

 private:
  size_t query_rows(std::span<const Vertex> vertices, VertexClass vertex_class, size_t neighbor_count_max);
  Buffer query_zero_edges(std::span<const Vertex> vertices) const;
  void append_next_row(Vertex vertex, Array<Vertex>& neighbors);

  GraphReader& reader_;
  const size_t memory_bytes_;
  const size_t batch_size_max_;
  const size_t batch_neighbor_count_max_;
  Vertex min_vertex_ = 0;
  std::array<size_t, kCycleLengthMax> batch_sizes_;
  std::vector<PartitionRows> partitions_;  // the last query

  boost::unordered_flat_map<Vertex, Row> rows_;
  Array<Vertex> neighbors_;  // in the order of the fetches
};

}  // namespace roundtrip
