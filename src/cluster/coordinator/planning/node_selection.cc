#include "cluster/coordinator/planning/node_selection.h"

#include <algorithm>
#include <cmath>

#include "cluster/memory_plan.h"

namespace roundtrip {
namespace {

// Nodes are omitted only if that divides the estimated time of the search by this factor, and saves this
// time.
constexpr double kSpeedupMin = 1.1;
constexpr double kSavedSecondsMin = 0.2;

// Infinite if the graph does not fit.
double estimate_seconds(const JobSpec& spec, uint64_t graph_bytes, uint64_t edge_count,
                        const ClusterShape& cluster, double link_bytes_per_second) {
  if (find_search_work_memory_bytes_min(spec, graph_bytes, edge_count, cluster) > cluster.work_memory_bytes)
    return INFINITY;
  const SearchShape shape = plan_search(spec, graph_bytes, edge_count, cluster, link_bytes_per_second);
  return shape.estimate_seconds({shape.partition_count, 1 - 1.0 / shape.partition_count});
}

}  // namespace

uint64_t select_node_memory_bytes_min(const JobSpec& spec, uint64_t graph_bytes, uint64_t edge_count,
                                      std::vector<NodeInfo> nodes, double link_bytes_per_second) {
  std::ranges::sort(nodes, {}, &NodeInfo::memory_bytes);
  if (nodes.empty() || nodes.front().memory_bytes() == nodes.back().memory_bytes()) return 0;
  const auto estimate_seconds_without = [&](size_t omitted_count) {
    const auto kept_nodes = std::span(nodes).subspan(omitted_count);
    const ClusterShape cluster{
        static_cast<uint32_t>(kept_nodes.size()),
        std::ranges::min_element(kept_nodes, {}, &NodeInfo::thread_count)->thread_count(),
        get_work_memory_bytes(kept_nodes.front().memory_bytes())};
    return estimate_seconds(spec, graph_bytes, edge_count, cluster, link_bytes_per_second);
  };
  double best_seconds = estimate_seconds_without(0);
  uint64_t best_bytes = 0;
  uint64_t evaluated_bytes = nodes.front().memory_bytes();
  for (size_t omitted_count = 1; 2 * omitted_count <= nodes.size(); ++omitted_count) {
    // Machines of one type report slightly different sizes, which are not worth a plan each.
    const uint64_t bytes = nodes[omitted_count].memory_bytes();
    if (bytes == nodes[omitted_count - 1].memory_bytes() ||
        static_cast<double>(bytes) < kSpeedupMin * static_cast<double>(evaluated_bytes)) {
      continue;
    }
    evaluated_bytes = bytes;
    const double seconds = estimate_seconds_without(omitted_count);
    if (std::max(kSpeedupMin * seconds, seconds + kSavedSecondsMin) >= best_seconds) continue;
    best_seconds = seconds;
    best_bytes = bytes;
  }
  return best_bytes;
}

}  // namespace roundtrip
