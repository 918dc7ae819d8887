// Estimates the search's work and output from the degrees alone, as for a random graph with those degrees
// (the Chung-Lu model). A search visits only higher ranks, so a path from vertex s has on average
//
//   branching(s) = (sum of in-degree * out-degree over the ranks above s) / edge count
//
// extensions, and s starts about in-degree * out-degree / edge count * branching(s)^(L - 1) cycles of length
// L.
#pragma once

#include <span>

#include "partition/partition.pb.h"

namespace roundtrip {

// Consecutive ranks with similar degree products.
struct DegreeBucket {
  uint64_t vertex_count = 0;
  double degree_product = 0;
};

// Sets the `range_ends` of `plan`. `work` has that of one start vertex of each bucket.
void cut_ranges(std::span<const DegreeBucket> buckets, std::span<const double> work, uint32_t range_count,
                SearchPlan& plan);

// Returns a plan without heavy accounts.
SearchPlan plan_search(std::span<const DegreeBucket> buckets, uint64_t edge_count, uint32_t range_count,
                       uint32_t max_length);

}  // namespace roundtrip
