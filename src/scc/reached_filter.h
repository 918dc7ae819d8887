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
  // Returns those of `vertices` that were not reached at the last update, possibly in `buffer`.
  std::span<const Vertex> select_unreached(std::span<const Vertex> vertices, std::span<Vertex> buffer) const {
    if (bitmap_.empty()) return vertices;
    const VertexNumbering numbering = worker_.numbering;
    const uint8_t* bitmap = bitmap_.data();
    Vertex* end = buffer.data();
    for (const Vertex vertex : vertices) {
      const uint32_t index = numbering.get_local_index(vertex);
      *end = vertex;
      end += ~bitmap[numbering.get_shard(vertex) * part_bytes_ + index / 8] >> index % 8 & 1;
    }
    return {buffer.data(), end};
  }

 private:
  SccWorker& worker_;
  uint64_t part_bytes_;
  Buffer bitmap_;  // one part per worker; empty until the first update
};

}  // namespace roundtrip
