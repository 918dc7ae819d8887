#pragma once

#include "scc/worker.h"

namespace roundtrip {

// A bitmap of the reached vertices of all workers, which saves the labels that would be sent to them. Its
// size is proportional to the whole graph, so it is used only where that is small next to a worker's edges.
class ReachedFilter {
 public:
  explicit ReachedFilter(SccWorker& worker) : worker_(worker), part_bytes_(worker.row_count_max / 8 + 1) {}

  uint64_t get_size_bytes() const { return part_bytes_ * worker_.exchange.get_worker_count(); }
  // Collective. A local index is reached unless its element of `labels` is `unreached_label`.
  void update_bitmap(const Array<uint8_t>& labels, uint8_t unreached_label);
  // Bit i is set if vertices[i] was not reached at the last update. There are 1 to 64 vertices.
  uint64_t find_unreached(std::span<const Vertex> vertices) const {
    uint64_t reached_bits = 0;
    for (size_t i = bitmap_.empty() ? 0 : vertices.size(); i-- > 0;) {
      const uint64_t bit = get_bit_index(vertices[i]);
      reached_bits = 2 * reached_bits + (bitmap_[bit / 8] >> bit % 8 & 1);
    }
    return reached_bits ^ UINT64_MAX >> (64 - vertices.size());
  }
  [[gnu::always_inline]] void prefetch_vertices(std::span<const Vertex> vertices) const {
    if (bitmap_.empty()) return;
    for (const Vertex vertex : vertices) __builtin_prefetch(&bitmap_[get_bit_index(vertex) / 8]);
  }

 private:
  uint64_t get_bit_index(Vertex vertex) const {
    const VertexLocation location = worker_.locate_vertex(vertex);
    return location.worker_index * part_bytes_ * 8 + location.index;
  }

  SccWorker& worker_;
  uint64_t part_bytes_;
  Buffer bitmap_;  // one part per worker; empty until the first update
};

}  // namespace roundtrip
