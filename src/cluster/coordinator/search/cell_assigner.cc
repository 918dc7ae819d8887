#include "cluster/coordinator/search/cell_assigner.h"

#include <cmath>
#include <map>
#include <ranges>

namespace roundtrip {
namespace {

// Below this share of the usual CPU time, even one worker of a node holds up its cell.
constexpr double kCpuShareMin = 0.5;
// Every cell waits for such nodes, so they get workers only if the others alone would run a smaller share of
// the cells.
constexpr double kCellShareMin = 0.75;
constexpr double kContendedSpeedFactor = 0.25;

}  // namespace

void CellAssigner::record_results(std::span<const NodeIndex> nodes, std::span<const WorkerResult> results) {
  std::map<NodeIndex, NodeSpeedTable::WorkSample> sample_by_node;
  for (size_t worker = 0; worker < nodes.size(); ++worker) {
    NodeSpeedTable::WorkSample& sample = sample_by_node[nodes[worker]];
    sample.node = nodes[worker];
    ++sample.work;
    sample.busy_slot_seconds +=
        results[worker].cpu_seconds() / std::max(get_cpu_share(sample.node), NodeSpeedTable::kSpeedMin);
  }
  const auto samples = sample_by_node | std::views::values;
  speeds_.record_work(std::vector(samples.begin(), samples.end()));
}

void CellAssigner::record_cpu_shares(const CoordinatorContext& context) {
  cpu_shares_.resize(context.membership.size(), {1, 1});
  for (NodeIndex node = 0; node < cpu_shares_.size(); ++node) {
    cpu_shares_[node] = {cpu_shares_[node][1], std::min(context.slow_node_detector.get_speed_ratio(node),
                                                        1 - context.steal_times.get_stolen_share(node))};
  }
  contended_nodes_ = context.steal_times.select_contended_nodes(context.membership.list_work_nodes());
}

double CellAssigner::get_cpu_share(NodeIndex node) const {
  return node < cpu_shares_.size() ? std::ranges::max(cpu_shares_[node]) : 1;
}

CellHost CellAssigner::make_host(NodeIndex node, std::vector<uint32_t> partitions, const SearchSlots& slots,
                                 bool uses_slow_node) const {
  const double cpu_share = get_cpu_share(node);
  // The speed is a mean over many seconds, and a node that loses CPU time now also answers late.
  CellHost host{std::move(partitions), slots.worker_count - slots.spare_worker_count,
                slots.spare_worker_count, speeds_.get_speed(node) * cpu_share};
  if (cpu_share < kCpuShareMin || contended_nodes_.contains(node) || host.partitions.empty()) {
    const size_t count = std::max<size_t>(std::lround(host.worker_count * cpu_share), host.partitions.size());
    host.worker_count =
        uses_slow_node && !host.partitions.empty() ? std::min<size_t>(count, host.worker_count) : 0;
    host.spare_worker_count = 0;
    // If one partition needs such a node, the others should still avoid theirs.
    if (contended_nodes_.contains(node)) host.speed *= kContendedSpeedFactor;
  }
  return host;
}

void CellAssigner::update_plan(uint32_t partition_count, size_t node_count,
                               const std::function<CellHost(NodeIndex, bool)>& describe_node) {
  plan_ = {};
  for (const bool uses_slow_nodes : {false, true}) {
    std::vector<CellHost> hosts;
    for (NodeIndex node = 0; node < node_count; ++node) hosts.push_back(describe_node(node, uses_slow_nodes));
    if (CellPlan plan = plan_cells(partition_count, hosts);
        kCellShareMin * static_cast<double>(plan.cell_count) > static_cast<double>(plan_.cell_count))
      plan_ = std::move(plan);
  }
}

}  // namespace roundtrip
