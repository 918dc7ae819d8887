// Renumbers vertices so that one sort both removes the duplicates of a frontier and groups it by partition:
// the vertices of partition p have the consecutive sort keys from get_first_sort_key(p) on, in the order of
// their ranks.
#pragma once

#include "base/divider.h"
#include "graph/graph.pb.h"
#include "graph/vertex.h"

namespace roundtrip {

class FrontierKeys {
 public:
  explicit FrontierKeys(const GraphLayout& layout)
      : partition_count_(layout.partition_count()),
        small_size_(static_cast<uint32_t>(layout.vertex_count() / partition_count_)),
        large_count_(static_cast<uint32_t>(layout.vertex_count() % partition_count_)),
        size_divider_(static_cast<uint32_t>(
            divide_rounding_up(std::max<uint64_t>(layout.vertex_count(), 1), partition_count_))) {}

  uint32_t get_first_sort_key(uint32_t partition) const {
    return partition * small_size_ + std::min(partition, large_count_);
  }
  uint32_t find_partition(uint32_t sort_key) const {
    uint32_t partition = size_divider_.get_quotient(sort_key);
    while (sort_key >= get_first_sort_key(partition + 1)) ++partition;
    return partition;
  }

  // Appends the sort keys of the `vertices`, which are padded, that are at least `min_vertex` and in the
  // partitions [partition_range[0], partition_range[1]).
  void append_sort_keys(std::span<const Vertex> vertices, Vertex min_vertex,
                        std::array<uint32_t, 2> partition_range, Array<uint32_t>& sort_keys) const;
  // Removes the leading `sort_keys` of `partition`, which has the first, and appends their distinct keys.
  // `sort_keys` ascend and are padded.
  void take_keys(std::span<const uint32_t>& sort_keys, uint32_t partition, Array<uint32_t>& keys) const;

 private:
  uint32_t partition_count_;
  // The first `large_count_` partitions have one vertex more than `small_size_`.
  uint32_t small_size_;
  uint32_t large_count_;
  Divider size_divider_;
};

}  // namespace roundtrip
