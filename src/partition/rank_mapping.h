// Turns the sequences of partition/vertex_order.h into one order with dense ranks.
//
// Sequences that are intervals of products are concatenated. Sequences that are partitions are interleaved:
// position i of partition p has rank i * G + p, so `rank % G` is the partition, and the hubs of all
// partitions come first. That needs sequences of equal length, so the last vertices of the longer ones, which
// have the lowest degrees, fill up the shorter ones.
#pragma once

#include <vector>

#include "graph/vertex.h"
#include "partition/search_plan.h"
#include "partition/stages.pb.h"

namespace roundtrip {

class RankMapping {
 public:
  explicit RankMapping(const PartitionParameters& parameters);

  Vertex get_rank(uint32_t sequence, uint32_t position) const {
    const Sequence& entry = sequences_[sequence];
    if (position < entry.kept_count) [[likely]]
      return entry.first_rank + position * stride_;
    return get_free_rank(entry.first_moved_index + (position - entry.kept_count));
  }

  // `buckets` is by sequence, and the result is in rank order.
  std::vector<DegreeBucket> merge_buckets(std::span<const std::vector<DegreeBucket>> buckets) const;

 private:
  // The vertices that move, and the free ranks that they take, are each numbered through all sequences.
  struct Sequence {
    Vertex first_rank;
    uint32_t kept_count;
    uint32_t first_moved_index;
    uint32_t first_free_index;
  };

  Vertex get_free_rank(uint32_t free_index) const;

  uint32_t stride_;
  std::vector<Sequence> sequences_;
};

}  // namespace roundtrip
