// Decides how many workers of the strategy dfs each node runs for each partition. A cell advances at the pace
// of its slowest worker, and equal machines differ in speed by a factor of two, so the shares follow
// the NodeSpeedTable, which the earlier phases and the cells' results feed.
#pragma once

#include <array>
#include <set>

#include "cluster/coordinator/context.h"
#include "cluster/coordinator/planning/cell_planner.h"
#include "cluster/coordinator/planning/planner.h"

namespace roundtrip {

class CellAssigner {
 public:
  explicit CellAssigner(NodeSpeedTable& speeds) : speeds_(speeds) {}

  // Of a finished attempt whose workers had about equal work.
  void record_results(std::span<const NodeIndex> nodes, std::span<const WorkerResult> results);
  // Call it periodically.
  void record_cpu_shares(const CoordinatorContext& context);

  // A very slow or contended node has few workers, and none unless `uses_slow_node`.
  CellHost make_host(NodeIndex node, std::vector<uint32_t> partitions, const SearchSlots& slots,
                     bool uses_slow_node) const;
  // `describe_node(node, uses_slow_node)` calls make_host.
  void update_plan(uint32_t partition_count, size_t node_count,
                   const std::function<CellHost(NodeIndex, bool)>& describe_node);
  // Its hosts are nodes.
  const CellPlan& get_plan() const { return plan_; }

 private:
  double get_cpu_share(NodeIndex node) const;

  NodeSpeedTable& speeds_;
  // By node: the two latest values of SlowNodeDetector::get_speed_ratio, so that one pause has no effect.
  std::vector<std::array<double, 2>> cpu_shares_;
  // Their hypervisors take so much time that even one worker would hold up its cell.
  std::set<NodeIndex> contended_nodes_;
  CellPlan plan_;
};

}  // namespace roundtrip
