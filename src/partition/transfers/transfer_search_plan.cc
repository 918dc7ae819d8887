#include "partition/transfers/transfer_search_plan.h"

#include <numeric>

#include "partition/search_plan.h"

namespace roundtrip {
namespace {

// Work is counted in first hops.
constexpr double kWorkPerStart = 0.1;
// The further hops that follow a first hop of rank 0, for each hop of a cycle.
constexpr double kExtensionsPerHop = 1;

}  // namespace

uint64_t RankHistogram::get_first_rank(uint32_t bucket) {
  const uint32_t shift = std::max(bucket >> (kExactBitCount - 1), 1U) - 1;
  return uint64_t{bucket - (shift << (kExactBitCount - 1))} << shift;
}

void RankHistogram::store_counts(PieceTransferCounts& counts) const {
  const auto last = std::find_if(counts_.rbegin(), counts_.rend(), [](uint64_t count) { return count != 0; });
  counts.mutable_counts_by_rank_bucket()->Assign(counts_.begin(), last.base());
}

SearchPlan plan_transfer_search(std::span<const uint64_t> counts_by_rank_bucket, uint64_t vertex_count,
                                uint32_t range_count, uint32_t max_length) {
  const double total_count = std::reduce(counts_by_rank_bucket.begin(), counts_by_rank_bucket.end(), 1.0);
  double later_count = total_count;
  std::vector<DegreeBucket> buckets;
  std::vector<double> work;
  for (uint32_t bucket = 0; RankHistogram::get_first_rank(bucket) < vertex_count; ++bucket) {
    const uint64_t size = std::min(RankHistogram::get_first_rank(bucket + 1), vertex_count) -
                          RankHistogram::get_first_rank(bucket);
    const double count = bucket < counts_by_rank_bucket.size() ? counts_by_rank_bucket[bucket] : 0;
    later_count -= count;
    buckets.push_back({.vertex_count = size});
    work.push_back(kWorkPerStart + count / static_cast<double>(size) *
                                       (1 + kExtensionsPerHop * max_length * later_count / total_count));
  }
  SearchPlan plan;
  cut_ranges(buckets, work, range_count, plan);
  plan.mutable_estimated_cycle_count_by_length()->resize(static_cast<int>(max_length), 0);
  return plan;
}

}  // namespace roundtrip
