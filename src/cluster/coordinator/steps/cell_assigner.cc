#include "cluster/coordinator/steps/cell_assigner.h"

#include <cmath>

#include "base/median.h"

namespace roundtrip {
namespace {

// Below this share of the usual CPU time, even one worker of a node holds up its cell.
constexpr double kCpuShareMin = 0.5;
// Every node counts as having been typical for this long.
constexpr double kPriorCpuSeconds = 0.2;
constexpr double kDecayPerAttempt = 0.9;
constexpr double kSpeedMin = 0.2;

}  // namespace

void CellAssigner::record_results(std::span<const NodeIndex> nodes, std::span<const WorkerResult> results) {
  std::vector<double> cpu_seconds;
  for (const WorkerResult& result : results) cpu_seconds.push_back(result.cpu_seconds());
  const double median_seconds = find_median(cpu_seconds);
  speeds_.resize(std::max<size_t>(speeds_.size(), std::ranges::max(nodes) + 1));
  for (size_t worker = 0; worker < nodes.size(); ++worker) {
    NodeSpeed& speed = speeds_[nodes[worker]];
    speed.cpu_seconds = kDecayPerAttempt * speed.cpu_seconds + cpu_seconds[worker];
    speed.typical_cpu_seconds = kDecayPerAttempt * speed.typical_cpu_seconds + median_seconds;
  }
}

void CellAssigner::record_cpu_shares(const SlowNodeDetector& detector, size_t node_count) {
  speeds_.resize(node_count);
  for (NodeIndex node = 0; node < node_count; ++node)
    speeds_[node].cpu_shares = {speeds_[node].cpu_shares[1], detector.get_speed_ratio(node)};
}

CellHost CellAssigner::make_host(NodeIndex node, std::vector<uint32_t> partitions, const SearchSlots& slots,
                                 bool uses_slow_node) const {
  const NodeSpeed measured = node < speeds_.size() ? speeds_[node] : NodeSpeed();
  const double cpu_share = std::ranges::max(measured.cpu_shares);
  const double speed = cpu_share * (measured.typical_cpu_seconds + kPriorCpuSeconds) /
                       (measured.cpu_seconds + kPriorCpuSeconds);
  CellHost host{std::move(partitions), slots.worker_count - slots.spare_worker_count,
                slots.spare_worker_count, std::clamp(speed, kSpeedMin, 1 / kSpeedMin)};
  if (cpu_share < kCpuShareMin || host.partitions.empty()) {
    const size_t count = std::max<size_t>(std::lround(host.worker_count * cpu_share), host.partitions.size());
    host.worker_count =
        uses_slow_node && !host.partitions.empty() ? std::min<size_t>(count, host.worker_count) : 0;
    host.spare_worker_count = 0;
  }
  return host;
}

void CellAssigner::update_plan(uint32_t partition_count, size_t node_count,
                               const std::function<CellHost(NodeIndex, bool)>& describe_node) {
  plan_ = {};
  for (const bool uses_slow_nodes : {false, true}) {
    std::vector<CellHost> hosts;
    for (NodeIndex node = 0; node < node_count; ++node) hosts.push_back(describe_node(node, uses_slow_nodes));
    if (CellPlan plan = plan_cells(partition_count, hosts); plan.cell_count > plan_.cell_count)
      plan_ = std::move(plan);
  }
}

}  // namespace roundtrip
