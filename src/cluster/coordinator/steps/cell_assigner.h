// Decides how many workers of the strategy dfs each node runs for each partition. A cell advances at the pace
// of its slowest worker, and equal machines differ in speed by a factor of two, so the shares follow
// measurements.
#pragma once

#include <array>

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/planning/cell_planner.h"
#include "cluster/coordinator/planning/planner.h"

namespace roundtrip {

class CellAssigner {
 public:
  // Of a finished attempt whose workers had about equal work.
  void record_results(std::span<const NodeIndex> nodes, std::span<const WorkerResult> results);
  // Call it periodically.
  void record_cpu_shares(const SlowNodeDetector& detector, size_t node_count);

  // A very slow node has few workers, and none unless `uses_slow_node`.
  CellHost make_host(NodeIndex node, std::vector<uint32_t> partitions, const SearchSlots& slots,
                     bool uses_slow_node) const;
  // `describe_node(node, uses_slow_node)` calls make_host.
  void update_plan(uint32_t partition_count, size_t node_count,
                   const std::function<CellHost(NodeIndex, bool)>& describe_node);
  // Its hosts are nodes.
  const CellPlan& get_plan() const { return plan_; }

 private:
  struct NodeSpeed {
    // Moving sums over its workers, and over the median workers of their cells.
    double cpu_seconds = 0;
    double typical_cpu_seconds = 0;
    std::array<double, 2> cpu_shares = {1, 1};  // the latest values of SlowNodeDetector::get_speed_ratio
  };

  std::vector<NodeSpeed> speeds_;
  CellPlan plan_;
};

}  // namespace roundtrip
