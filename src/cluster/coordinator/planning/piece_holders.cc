#include "cluster/coordinator/planning/piece_holders.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace roundtrip {
namespace {

// Relative to the mean copies per node. A node that is no host gets a copy only if it has that many fewer,
// and later candidates are less welcome still, so that the sets of holders stay few.
constexpr double kOutsiderPenalty = 0.12;
constexpr double kPositionPenalty = 0.015;

}  // namespace

void balance_piece_holders(std::span<PieceCandidates> pieces, std::span<const double> speeds,
                           size_t copy_count) {
  const auto node_count = static_cast<double>(speeds.size() - std::ranges::count(speeds, 0.0));
  const double mean_count = static_cast<double>(pieces.size() * copy_count) / std::max(node_count, 1.0);
  std::vector<double> counts(speeds.size());
  // By piece: what each of its nodes costs beyond its copies.
  std::vector<std::map<NodeIndex, double>> penalties(pieces.size());
  for (size_t index = 0; index < pieces.size(); ++index) {
    const auto& [nodes, host_count] = pieces[index];
    for (size_t position = host_count; position < nodes.size(); ++position) {
      penalties[index][nodes[position]] =
          mean_count * (kOutsiderPenalty + kPositionPenalty * static_cast<double>(position - host_count));
    }
  }
  // All pieces get their first holder before any gets its second, so the counts grow evenly.
  for (size_t copy = 0; copy < copy_count; ++copy) {
    for (size_t index = 0; index < pieces.size(); ++index) {
      std::vector<NodeIndex>& nodes = pieces[index].nodes;
      if (copy >= nodes.size()) continue;
      const auto first = nodes.begin() + static_cast<ptrdiff_t>(copy);
      const auto get_cost = [&](NodeIndex node) {
        return speeds[node] > 0 ? (counts[node] + 1) / speeds[node] + penalties[index][node] : HUGE_VAL;
      };
      const auto best = copy == 0 && speeds[*first] > 0
                            ? first
                            : std::ranges::min_element(first, nodes.end(), {}, get_cost);
      ++counts[*best];
      std::rotate(first, best, best + 1);
    }
  }
}

}  // namespace roundtrip
