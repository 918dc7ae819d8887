#include "partition/search_plan.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace roundtrip {
namespace {

// Work is counted in edges scanned.
constexpr double kWorkPerStart = 20;
constexpr double kWorkPerCycle = 4;
// Keeps sums finite for any length.
constexpr double kPathCountMax = 1e100;

double estimate_path_count(double branching, double hop_count) {
  return std::min(std::pow(branching, hop_count), kPathCountMax);
}

// Returns the work of one start vertex of each bucket, and adds the bucket's cycles to `cycle_counts`.
std::vector<double> estimate_work(std::span<const DegreeBucket> buckets, double edge_count,
                                  std::span<double> cycle_counts) {
  std::vector<double> work(buckets.size());
  const double last_hop = std::max(static_cast<double>(cycle_counts.size()) / 2 - 1, 0.0);
  double later_product_sum = 0;
  for (size_t i = buckets.size(); i-- > 0;) {
    const auto vertex_count = static_cast<double>(buckets[i].vertex_count);
    const double product = buckets[i].degree_product;
    const double branching = (later_product_sum + product * (vertex_count - 1) / 2) / edge_count;
    later_product_sum += product * vertex_count;

    // The search extends its cheaper side, so both sides end near the geometric mean.
    work[i] = kWorkPerStart + 2 * std::sqrt(product) * (1 + estimate_path_count(branching, last_hop));
    for (size_t hop_count = 0; hop_count < cycle_counts.size(); ++hop_count) {
      const double cycle_count =
          product / edge_count * estimate_path_count(branching, static_cast<double>(hop_count));
      cycle_counts[hop_count] += cycle_count * vertex_count;
      work[i] += kWorkPerCycle * cycle_count;
    }
  }
  return work;
}

}  // namespace

// Each range takes an equal share of the work that the ranges before it leave, but at least one vertex.
void cut_ranges(std::span<const DegreeBucket> buckets, std::span<const double> work, uint32_t range_count,
                SearchPlan& plan) {
  std::vector<double> later_work(buckets.size());
  for (size_t i = buckets.size(); i-- > 1;) {
    later_work[i - 1] = later_work[i] + work[i] * static_cast<double>(buckets[i].vertex_count);
  }
  uint64_t end = 0;
  double range_capacity = 0;  // the work that the last range can still take
  for (size_t i = 0; i < buckets.size(); ++i) {
    for (uint64_t remaining_count = buckets[i].vertex_count; remaining_count > 0;) {
      if (range_capacity < work[i] / 2) {
        const auto remaining_range_count = static_cast<int64_t>(range_count) - plan.range_ends_size();
        const double remaining_work = later_work[i] + work[i] * static_cast<double>(remaining_count);
        range_capacity = remaining_range_count > 1
                             ? remaining_work / static_cast<double>(remaining_range_count)
                             : INFINITY;
        plan.add_range_ends(0);
      }
      const double taken_count =
          std::clamp(std::round(range_capacity / work[i]), 1.0, static_cast<double>(remaining_count));
      range_capacity -= taken_count * work[i];
      remaining_count -= static_cast<uint64_t>(taken_count);
      end += static_cast<uint64_t>(taken_count);
      plan.set_range_ends(plan.range_ends_size() - 1, static_cast<uint32_t>(end));
    }
  }
}

SearchPlan plan_search(std::span<const DegreeBucket> buckets, uint64_t edge_count, uint32_t range_count,
                       uint32_t max_length) {
  SearchPlan plan;
  std::vector<double> cycle_counts(max_length);
  cut_ranges(buckets, estimate_work(buckets, static_cast<double>(edge_count), cycle_counts), range_count,
             plan);
  plan.mutable_estimated_cycle_count_by_length()->Assign(cycle_counts.begin(), cycle_counts.end());
  return plan;
}

}  // namespace roundtrip
