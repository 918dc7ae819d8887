#include "search/batch_planner.h"

#include <cmath>

#include "search/size_sampling.h"

namespace roundtrip {
namespace {

// A batch takes all remaining start vertices if they exceed its plan by at most this factor.
constexpr double kLastBatchFactor = 1.5;

}  // namespace

void append_searches(StartRange starts, uint32_t starts_per_search, std::vector<Search>& searches) {
  while (!starts.is_empty()) searches.push_back({starts.take_prefix(starts_per_search)});
}

double BatchPlanner::take_batch(StartRange& rest, double quantum_count, size_t free_bytes,
                                std::vector<Search>& searches) const {
  const auto [part_row_count, row_count_max] = planner_.select_batch_rows(0, free_bytes);
  const size_t start_count_max = rest.get_count() < row_count_max ? rest.get_count() : part_row_count;
  if (sample_partition_ == nullptr) {
    append_searches(rest.take_prefix(start_count_max), 1, searches);
    return 0;
  }
  const Vertex end = StartRange(rest).take_prefix(start_count_max).end;
  const double edge_count_max = planner_.select_batch_edge_count(quantum_count);
  double edge_count = 0;
  do {
    const double edges_per_start =
        sample_search_size(*sample_partition_, rest.first, planner_.get_search_depth());
    const uint32_t starts_per_search = planner_.select_start_count(edges_per_start);
    // Start vertices are alike while their ranks differ by less than a quarter.
    double count = std::min(StartRange{rest.first, end, rest.stride}.get_count(),
                            std::max(rest.first / 4 / rest.stride, starts_per_search));
    if (edge_count + edges_per_start * rest.get_count() > kLastBatchFactor * edge_count_max) {
      if (edge_count >= edge_count_max && !searches.empty()) break;
      count = std::min(count, std::floor(1 + (edge_count_max - edge_count) / std::max(edges_per_start, 1.0)));
    }
    edge_count += count * edges_per_start;
    append_searches(rest.take_prefix(static_cast<uint64_t>(count)), starts_per_search, searches);
  } while (rest.first < end);
  return edge_count;
}

// The side with more walks would usually get its layer in a later round. Fetching it now saves that round,
// and costs the layer's edges if the other side would have taken all remaining hops. The last layer is never
// fetched early, because its filter needs the whole other side.
std::optional<FetchPlan> BatchPlanner::try_plan_both_sides(std::span<const Search> searches, unsigned hop,
                                                           size_t free_bytes) const {
  const unsigned hop_count = planner_.get_search_depth() - hop;
  const double wasted_edge_count_max = planner_.get_edges_per_round();
  if (searches.size() < 2 || hop_count < 3 || wasted_edge_count_max == 0) return std::nullopt;
  const size_t row_count_max = planner_.select_batch_rows(hop, free_bytes).count_max +
                               planner_.select_batch_rows(hop + 1, free_bytes).count_max;
  const double edges_per_row = std::max(planner_.get_edges_per_row(), 1.0);
  const double growth = std::pow(edges_per_row, hop_count - 1);
  FetchPlan plan{.layers_per_search = 2};
  double wasted_edge_count = 0;
  for (const Search& search : searches) {
    const auto [smaller_count, larger_count] = std::ranges::minmax(search.walk_counts);
    wasted_edge_count += edges_per_row * std::max(larger_count - smaller_count * growth, 0.0);
    for (const Direction side : kDirections) {
      const Expansion& expansion = plan.expansions.emplace_back(kernel_.make_expansion(search, side));
      plan.row_count += count_rows(expansion);
      if (needs_own_fetch(expansion) || plan.row_count > row_count_max) return std::nullopt;
    }
  }
  if (wasted_edge_count > wasted_edge_count_max) return std::nullopt;
  return plan;
}

// Searches that need several fetches are divided evenly, so that the last is not small.
FetchPlan BatchPlanner::plan_fetch(std::span<const Search> searches, unsigned hop, size_t free_bytes) const {
  if (std::optional<FetchPlan> plan = try_plan_both_sides(searches, hop, free_bytes)) return std::move(*plan);
  const auto [part_row_count, row_count_max] = planner_.select_batch_rows(hop, free_bytes);
  FetchPlan plan;
  for (const Search& search : searches) {
    const Expansion expansion = kernel_.make_expansion(search, *kernel_.select_side(search));
    if (plan.row_count > 2 * row_count_max || (needs_own_fetch(expansion) && plan.row_count > 0)) break;
    plan.row_count += count_rows(expansion);
    plan.expansions.push_back(expansion);
    if (needs_own_fetch(expansion)) break;
  }
  if (plan.row_count <= row_count_max) return plan;
  const size_t even_row_count = plan.row_count / divide_rounding_up(plan.row_count, part_row_count);
  const size_t target_count = plan.row_count > 2 * row_count_max ? part_row_count : even_row_count;
  for (; plan.expansions.size() > 1 && plan.row_count > target_count; plan.expansions.pop_back()) {
    const size_t rest_count = plan.row_count - count_rows(plan.expansions.back());
    if (plan.row_count <= part_row_count && rest_count < target_count) break;
    plan.row_count = rest_count;
  }
  return plan;
}

}  // namespace roundtrip
