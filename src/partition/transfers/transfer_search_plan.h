// Plans the start-vertex ranges of a time-ordered job from the transfers that pruning has left.
//
// A search visits only higher ranks, so a transfer is a first hop only for the lower rank of its two
// accounts. The paths that follow it run through the transfers of later starts, so its work falls with their
// share.
#pragma once

#include <array>
#include <bit>

#include "graph/vertex.h"
#include "partition/partition.pb.h"
#include "partition/stages.pb.h"

namespace roundtrip {

// Counts transfers by their lower rank, in four buckets per power of two.
class RankHistogram {
 public:
  static uint32_t get_bucket(Vertex rank) {
    const uint32_t shift = std::max<int>(std::bit_width(rank), kExactBitCount) - kExactBitCount;
    return (shift << (kExactBitCount - 1)) + (rank >> shift);
  }
  static uint64_t get_first_rank(uint32_t bucket);

  void count_transfer(Vertex source, Vertex target) { ++counts_[get_bucket(std::min(source, target))]; }
  // Sets `counts_by_rank_bucket`.
  void store_counts(PieceTransferCounts& counts) const;

 private:
  static constexpr int kExactBitCount = 3;

  std::array<uint64_t, size_t{32} << (kExactBitCount - 1)> counts_{};
};

// Returns a plan without heavy accounts. It estimates no cycles, because degrees say little about them.
SearchPlan plan_transfer_search(std::span<const uint64_t> counts_by_rank_bucket, uint64_t vertex_count,
                                uint32_t range_count, uint32_t max_length);

}  // namespace roundtrip
