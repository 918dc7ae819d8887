#include "partition/rank_mapping.h"

#include <algorithm>

namespace roundtrip {
namespace {

// A merged bucket has one part in this many of the positions before it.
constexpr uint64_t kBucketGrowthDivisor = 16;

}  // namespace

RankMapping::RankMapping(const PartitionParameters& parameters)
    : stride_(parameters.layout().follows_communities() ? parameters.layout().partition_count() : 1) {
  Sequence next{};
  for (const uint32_t length : parameters.sequence_lengths()) {
    const uint32_t capacity =
        stride_ == 1 ? length
                     : (parameters.layout().vertex_count() + stride_ - 1 - next.first_rank) / stride_;
    next.kept_count = std::min(length, capacity);
    sequences_.push_back(next);
    next.first_rank += stride_ == 1 ? length : 1;
    next.first_moved_index += length - next.kept_count;
    next.first_free_index += capacity - next.kept_count;
  }
}

Vertex RankMapping::get_free_rank(uint32_t free_index) const {
  const Sequence& entry =
      *--std::ranges::upper_bound(sequences_, free_index, {}, &Sequence::first_free_index);
  return entry.first_rank + (entry.kept_count + free_index - entry.first_free_index) * stride_;
}

std::vector<DegreeBucket> RankMapping::merge_buckets(
    std::span<const std::vector<DegreeBucket>> buckets) const {
  std::vector<DegreeBucket> merged;
  for (const std::vector<DegreeBucket>& sequence : buckets) {
    if (stride_ == 1) {
      merged.insert(merged.end(), sequence.begin(), sequence.end());
      continue;
    }
    // A merged bucket has the mean product of one interval of positions in all sequences.
    size_t merged_count = 0;
    uint64_t merged_end = 0;
    uint64_t position = 0;
    for (const DegreeBucket& bucket : sequence) {
      for (const uint64_t end = position + bucket.vertex_count; position < end;) {
        if (position == merged_end) {
          merged_end += 1 + merged_end / kBucketGrowthDivisor;
          merged.resize(std::max(merged.size(), ++merged_count));
        }
        const uint64_t count = std::min(end, merged_end) - position;
        DegreeBucket& target = merged[merged_count - 1];
        target.vertex_count += count;
        target.degree_product += (bucket.degree_product - target.degree_product) *
                                 static_cast<double>(count) / static_cast<double>(target.vertex_count);
        position += count;
      }
    }
  }
  return merged;
}

}  // namespace roundtrip
