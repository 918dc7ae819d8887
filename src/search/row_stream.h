#pragma once

#include "base/compute_pool.h"
#include "search/graph_reader.h"
#include "search/search_limits.h"

namespace roundtrip {

// Reads the rows of any number of vertices, of any length, in bounded memory.
class RowStream {
 public:
  RowStream(PartitionClient& partitions, const GraphLayout& layout, const SearchLimits& limits)
      : reader_(partitions, layout),
        codec_(layout.vertex_count()),
        request_count_max_(limits.chunk_node_count_max),
        neighbor_count_max_(static_cast<uint32_t>(limits.chunk_neighbor_count_max)),
        partition_share_(neighbor_count_max_ / layout.partition_count() + 1) {}

  VertexCodec get_codec() const { return codec_; }

  uint64_t count_neighbors(std::span<const Vertex> vertices, Direction direction, Vertex min_vertex) {
    for (const Vertex vertex : vertices) reader_.request_row(vertex, direction);
    fetch_rows({.min_vertex = min_vertex, .neighbor_count_max = 0});
    uint64_t neighbor_count = 0;
    for (const Row& row : rows_) neighbor_count += row.size;
    return neighbor_count;
  }

  // Calls `visit(index, row)` with the non-empty selected part of the row of `get_vertex(index)`, for each
  // index below `vertex_count`. The order is unspecified, and a long row comes in several consecutive calls.
  // Stops and returns false as soon as `visit` does.
  template <class VertexSource, class Visitor>
  bool visit_rows(size_t vertex_count, VertexSource get_vertex, Direction direction, Vertex min_vertex,
                  VertexClass vertex_class, Visitor visit) {
    const RowSelection selection{
        .min_vertex = min_vertex, .neighbor_count_max = partition_share_, .vertex_class = vertex_class};
    Array<uint32_t> indexes;  // the rows that the last answer had no room for, then new ones
    std::vector<std::pair<uint32_t, uint32_t>> long_rows;
    size_t request_count = request_count_max_;
    for (size_t next_index = 0; next_index < vertex_count || !indexes.empty();) {
      while (next_index < vertex_count && indexes.size() < request_count) {
        indexes.push_back(static_cast<uint32_t>(next_index++));
      }
      for (const uint32_t index : indexes) reader_.request_row(get_vertex(index), direction);
      fetch_rows(selection);
      size_t omitted_count = 0;
      for (size_t i = 0; i < rows_.size(); ++i) {
        if (i + kPrefetchDistance < rows_.size()) __builtin_prefetch(rows_[i + kPrefetchDistance].neighbors);
        if (i % kRowsPerYield == 0) ComputePool::run_pending_jobs();
        if (!rows_[i].is_omitted()) {
          if (rows_[i].size > 0 && !visit(indexes[i], rows_[i])) return false;
        } else if (rows_[i].size > partition_share_) {
          long_rows.emplace_back(indexes[i], rows_[i].size);
        } else {
          indexes[omitted_count++] = indexes[i];
        }
      }
      const size_t answered_count = indexes.size() - omitted_count;
      request_count = std::min(request_count_max_, answered_count + answered_count / 8 + 1);
      indexes.resize(omitted_count);
    }
    for (const auto [index, size] : long_rows) {
      for (uint64_t skip_count = 0; skip_count < size; skip_count += neighbor_count_max_) {
        reader_.request_row(get_vertex(index), direction);
        fetch_rows({min_vertex, static_cast<uint32_t>(skip_count), neighbor_count_max_, neighbor_count_max_,
                    vertex_class});
        if (rows_[0].size > 0 && !visit(index, rows_[0])) return false;
      }
    }
    return true;
  }

 private:
  static constexpr size_t kPrefetchDistance = 8;
  static constexpr size_t kRowsPerYield = 256;

  void fetch_rows(const RowSelection& selection) {
    reader_.release_rows();
    rows_.clear();
    reader_.fetch_rows(selection, rows_);
  }

  GraphReader reader_;
  VertexCodec codec_;
  size_t request_count_max_;
  uint32_t neighbor_count_max_;
  uint32_t partition_share_;
  Array<Row> rows_;
};

}  // namespace roundtrip
