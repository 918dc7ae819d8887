#include "search/walks/walk_counts.h"

#include <numeric>

#include "base/grouped_loop.h"

namespace roundtrip {
namespace {

// The edge sum, and a word for every three accounts.
double get_path_bytes(unsigned depth) {
  const unsigned word_count = 1 + (depth + 2) / 3;
  return 8.0 * word_count;
}

// Replaces `sums` with the sum of `counts` over each list.
void sum_lists(std::span<const Reference> references, std::span<const uint32_t> counts, size_t list_count,
               Array<uint32_t>& sums) {
  sums.resize(list_count);
  uint32_t* target = sums.data();
  uint64_t sum = 0;
  run_grouped_loop(
      references.size(), [&](size_t i) { return references[i]; },
      [&](size_t, Reference reference) {
        sum += counts[get_entry_index(reference)];
        *target = std::min<uint64_t>(sum, UINT32_MAX);
        target += is_list_end(reference);
        sum &= uint64_t{is_list_end(reference)} - 1;
      });
}

}  // namespace

void WalkCounts::count_walks(const CycleGraph& graph) {
  totals = {.vertex_count = 1};
  const auto sum_column = [&](Direction side, unsigned depth, std::span<const Reference> references,
                              size_t list_count, Array<uint32_t>& sums) {
    depth == 0 ? sums.assign(list_count, 1) : sum_lists(references, by_entry[side][depth], list_count, sums);
    totals.reference_count += static_cast<double>(references.size());
  };
  for (const Direction side : kDirections) {
    for (unsigned depth = 1; depth <= graph.get_depth(side); ++depth) {
      const CycleGraph::Layer& layer = graph.layers[side][depth];
      Array<uint32_t>& counts = by_entry[side][depth];
      sum_column(side, depth - 1, layer.predecessors, layer.vertices.size(), counts);
      totals.vertex_count += static_cast<double>(counts.size());
      totals.path_bytes[side] += get_path_bytes(depth) * static_cast<double>(std::accumulate(
                                                             counts.begin(), counts.end(), uint64_t{0}));
    }
  }
  for (const CycleGraph::PairingSet& set : graph.pairing_sets) {
    if (set.meetings.empty()) continue;
    auto& counts = by_pairing[set.get_cycle_length()];
    for (const Direction side : kDirections) {
      sum_column(side, set.depths[side], set.entries[side], set.meetings.size(), counts[side]);
      totals.path_bytes[side] += get_path_bytes(set.depths[side]) * std::ranges::max(counts[side]);
    }
    totals.vertex_count += static_cast<double>(set.meetings.size());
    for (size_t i = 0; i < set.meetings.size(); ++i) {
      const double pair_count = static_cast<double>(counts[kForward][i]) * counts[kBackward][i];
      totals.pair_count += pair_count;
      if (pair_count <= totals.pair_count_max) continue;
      totals.pair_count_max = pair_count;
      totals.heaviest_meeting = set.meetings[i];
    }
  }
}

}  // namespace roundtrip
