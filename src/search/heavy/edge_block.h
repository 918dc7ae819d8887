#pragma once

#include <bit>

#include "search/query/row_kernels.h"

namespace roundtrip {

// Some edges out of the nodes of one layer, in little more than the bytes of their target vertices.
class EdgeBlock {
 public:
  // The decoded vertices of a block fit the first-level cache.
  static constexpr size_t kEdgeCountMax = 8192;

  explicit EdgeBlock(VertexCodec codec) : codec_(codec) {}

  size_t get_edge_count() const { return edge_count_; }
  size_t get_memory_bytes() const {
    return sizeof(EdgeBlock) + vertices_.size() + parents_.size_bytes() + row_starts_.size_bytes();
  }

  // `row` is not empty.
  void add_row(uint32_t parent, Row row) {
    while (row_starts_.size() * kWordBits < edge_count_ + row.size) {
      const bool is_first_edge = row_starts_.size() * kWordBits <= edge_count_;
      row_starts_.push_back({0, static_cast<uint32_t>(parents_.size()) + (is_first_edge ? 0 : 1)});
    }
    row_starts_[edge_count_ / kWordBits].bits |= 1U << edge_count_ % kWordBits;
    parents_.push_back(parent);
    vertices_.append({row.neighbors, size_t{row.size} * codec_.get_width()});
    edge_count_ += row.size;
  }
  void shrink_to_fit() {
    vertices_.shrink_to_fit();
    parents_.shrink_to_fit();
    row_starts_.shrink_to_fit();
  }

  // Replaces the contents of `vertices` with the edges' targets.
  void decode_vertices(Array<Vertex>& vertices) const {
    vertices.resize(edge_count_);
    const Row row{vertices_.data(), edge_count_};
    decode_rows(codec_, {&row, 1}, vertices.data());
  }
  uint32_t get_parent(uint32_t edge_index) const {
    const RowStarts starts = row_starts_[edge_index / kWordBits];
    return parents_[starts.earlier_count +
                    std::popcount(starts.bits << (kWordBits - 1 - edge_index % kWordBits)) - 1];
  }

 private:
  static constexpr uint32_t kWordBits = 32;

  // Which of kWordBits edges begin a row, and how many rows began before them.
  struct RowStarts {
    uint32_t bits;
    uint32_t earlier_count;
  };

  VertexCodec codec_;
  uint32_t edge_count_ = 0;
  Buffer vertices_;
  Array<uint32_t> parents_;  // by row
  Array<RowStarts> row_starts_;
};

}  // namespace roundtrip
