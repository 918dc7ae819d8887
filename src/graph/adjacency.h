#pragma once

#include <span>

#include "graph/shard.h"

namespace roundtrip {

// One row of neighbors per local index of a shard.
struct Adjacency {
  Array<uint32_t> offsets;  // one per row and one more
  Array<Vertex> neighbors;

  uint32_t get_row_count() const { return static_cast<uint32_t>(offsets.size() - 1); }
  uint32_t get_degree(uint32_t index) const { return offsets[index + 1] - offsets[index]; }
  std::span<const Vertex> get_row(uint32_t index) const {
    return {neighbors.data() + offsets[index], get_degree(index)};
  }

  // Calls `compact_row(index, row)` on each row in order. It moves the neighbors to keep to the front of the
  // row and returns their count.
  template <class CompactRow>
  void compact_rows(CompactRow compact_row) {
    uint32_t kept_count = 0;
    for (uint32_t index = 0; index < get_row_count(); ++index) {
      const std::span<Vertex> row(neighbors.data() + offsets[index], get_degree(index));
      const size_t size = compact_row(index, row);
      if (kept_count != offsets[index]) std::copy_n(row.data(), size, neighbors.data() + kept_count);
      offsets[index] = kept_count;
      kept_count += static_cast<uint32_t>(size);
    }
    offsets.back() = kept_count;
    neighbors.resize(kept_count);
    neighbors.shrink_to_fit();
  }
};

}  // namespace roundtrip
