#pragma once

#include "base/compute_pool.h"
#include "search/query/graph_reader.h"
#include "search/query/long_row.h"

namespace roundtrip {

// Reads the rows of any number of vertices, of any length, in about `memory_bytes`.
class RowStream {
 public:
  RowStream(PartitionClient& partitions, const GraphLayout& layout, size_t memory_bytes);

  const GraphLayout& get_layout() const { return layout_; }
  VertexCodec get_codec() const { return codec_; }
  size_t get_row_count_max() const { return row_count_max_; }

  // Takes one round, so `vertices` should not be many more than get_row_count_max.
  uint64_t count_neighbors(std::span<const Vertex> vertices, Direction direction, Vertex min_vertex);

  // Calls `visit(index, row)` with the non-empty selected part of the row of `get_vertex(index)`, for each
  // index below `vertex_count`. The order is unspecified, and a long row comes in several consecutive calls.
  // Stops and returns false as soon as `visit` does.
  template <class VertexSource, class Visitor>
  bool visit_rows(size_t vertex_count, VertexSource get_vertex, Direction direction, Vertex min_vertex,
                  VertexClass vertex_class, Visitor visit) {
    GraphReader reader(partitions_, layout_);
    Array<uint32_t> indexes;  // the rows that the last answer had no room for, then new ones
    std::vector<std::pair<uint32_t, uint32_t>> long_rows;  // index and size
    std::array<Vertex, kGroupSize> vertices{};
    std::array<Row, kGroupSize> rows{};
    size_t request_count = row_count_max_;
    for (size_t next_index = 0; next_index < vertex_count || !indexes.empty(); reader.release_rows()) {
      while (next_index < vertex_count && indexes.size() < request_count)
        indexes.push_back(static_cast<uint32_t>(next_index++));
      for (size_t first = 0; first < indexes.size(); first += kGroupSize) {
        const size_t count = std::min(kGroupSize, indexes.size() - first);
        for (size_t i = 0; i < count; ++i) vertices[i] = get_vertex(indexes[first + i]);
        reader.request_rows({vertices.data(), count}, direction);
      }
      reader.fetch_rows({.min_vertex = min_vertex,
                         .neighbor_bytes_max = partition_share_ * codec_.get_width(),
                         .vertex_class = vertex_class});
      size_t omitted_count = 0;
      size_t neighbor_count = 0;
      for (size_t first = 0; first < indexes.size(); first += kGroupSize) {
        const size_t count = std::min(kGroupSize, indexes.size() - first);
        reader.read_rows({rows.data(), count});
        for (size_t i = 0; i < count; ++i) {
          const uint32_t index = indexes[first + i];
          if (!rows[i].is_omitted()) {
            neighbor_count += rows[i].size;
            if (rows[i].size > 0 && !visit(index, rows[i])) return false;
          } else if (rows[i].size > partition_share_) {
            long_rows.emplace_back(index, rows[i].size);
          } else {
            indexes[omitted_count++] = index;
          }
        }
        ComputePool::run_pending_jobs();
      }
      request_count = select_request_count(indexes.size() - omitted_count, neighbor_count);
      indexes.resize(omitted_count);
    }
    return std::ranges::all_of(long_rows, [&](auto long_row) {
      const LongRowQuery query{.vertex = get_vertex(long_row.first),
                               .direction = direction,
                               .end_index = long_row.second,
                               .vertex_class = vertex_class,
                               .answer_bytes_target = answer_bytes_max_};
      return visit_long_row(partitions_, layout_, query, [&](Row row) { return visit(long_row.first, row); });
    });
  }

 private:
  static constexpr size_t kGroupSize = 256;

  // The rows that are expected to fill most of the next answers, given what the last ones held.
  size_t select_request_count(size_t row_count, size_t neighbor_count) const;

  PartitionClient& partitions_;
  const GraphLayout& layout_;
  VertexCodec codec_;
  size_t row_count_max_;
  uint32_t answer_bytes_max_;  // of all partitions together
  uint32_t partition_share_;   // in neighbors
};

}  // namespace roundtrip
