#include "cluster/coordinator/planning/placement.h"

#include <algorithm>
#include <optional>
#include <set>

#include "base/median.h"
#include "cluster/memory_plan.h"

namespace roundtrip {
namespace {

uint32_t get_slot_count(const Member& member) {
  const NodeInfo& info = member.get_info();
  return get_phase_slot_count(info.thread_count(), get_work_memory_bytes(info.memory_bytes()));
}

std::vector<NodeIndex> list_work_nodes(const Membership& membership,
                                       const std::set<NodeIndex>& avoided_nodes) {
  std::vector<NodeIndex> nodes = membership.list_work_nodes();
  std::erase_if(nodes, [&](NodeIndex node) { return avoided_nodes.contains(node); });
  return nodes;
}

}  // namespace

std::pair<NodeIndex, NodeCommand> plan_blob_write(const Placement& placement, uint64_t random,
                                                  const std::string& prefix, const std::string& name,
                                                  std::string contents) {
  const NodeIndex node = placement.get_nodes()[random % placement.get_nodes().size()];
  NodeCommand command;
  WriteBlobCommand& write = *command.mutable_write_blob();
  write.set_prefix(prefix);
  write.set_name(name);
  write.set_contents(std::move(contents));
  *write.mutable_placement() = placement.place_copies({&node, 1});
  return {node, std::move(command)};
}

Placement::Placement(const Membership& membership, unsigned copy_count_min,
                     const std::set<NodeIndex>& avoided_nodes)
    : ReplicationPolicy(membership, copy_count_min, list_work_nodes(membership, avoided_nodes)) {}

ClusterShape Placement::get_shape() const {
  ClusterShape shape{static_cast<uint32_t>(nodes_.size()), UINT32_MAX, UINT64_MAX};
  for (const NodeIndex node : nodes_) {
    const NodeInfo& info = membership_[node].get_info();
    shape.thread_count = std::min(shape.thread_count, info.thread_count());
    shape.work_memory_bytes = std::min(shape.work_memory_bytes, get_work_memory_bytes(info.memory_bytes()));
  }
  return shape;
}

bool Placement::has_one_host() const {
  const auto get_host = [this](NodeIndex node) {
    const std::string_view address = membership_[node].get_address();
    return address.substr(0, address.rfind(':'));
  };
  return std::ranges::adjacent_find(nodes_, std::not_equal_to(), get_host) == nodes_.end();
}

double Placement::find_median_peak_link_rate() const {
  std::vector<double> rates;
  for (const NodeIndex node : nodes_) rates.push_back(membership_[node].link_load.peak_receive_rate());
  return find_median(std::move(rates));
}

std::vector<NodeIndex> Placement::place_workers(
    std::span<const std::vector<NodeIndex>> preferred_nodes) const {
  std::vector<uint32_t> slot_counts(membership_.size());
  // A seed outside the ring still runs a worker that prefers it, for its local files.
  for (const NodeIndex node : membership_.list_usable_nodes())
    slot_counts[node] = get_slot_count(membership_[node]);
  std::vector<uint32_t> worker_counts(membership_.size());
  // An idle node comes first; otherwise the one with the fewest workers per slot after adding one.
  const auto get_load = [&](NodeIndex node) {
    return worker_counts[node] == 0 ? 0 : (worker_counts[node] + 1.0) / slot_counts[node];
  };

  // The highest load that an even spread needs.
  std::multiset<std::pair<double, size_t>> next_loads;
  for (size_t position = 0; position < nodes_.size(); ++position) next_loads.emplace(0, position);
  double load_max = 0;
  for (size_t worker = 0; worker < preferred_nodes.size(); ++worker) {
    const auto [load, position] = next_loads.extract(next_loads.begin()).value();
    load_max = std::max(load_max, load);
    ++worker_counts[nodes_[position]];
    next_loads.emplace(get_load(nodes_[position]), position);
  }

  std::ranges::fill(worker_counts, 0);
  std::vector<std::optional<NodeIndex>> placed(preferred_nodes.size());
  // First choices go before second choices, so that a displaced worker does not displace others in turn.
  const size_t choice_count = std::ranges::max(preferred_nodes, {}, &std::vector<NodeIndex>::size).size();
  for (size_t choice = 0; choice < choice_count; ++choice) {
    for (size_t worker = 0; worker < placed.size(); ++worker) {
      if (placed[worker] || choice >= preferred_nodes[worker].size()) continue;
      const NodeIndex node = preferred_nodes[worker][choice];
      if (slot_counts[node] == 0 || get_load(node) > load_max) continue;
      placed[worker] = node;
      ++worker_counts[node];
    }
  }
  std::vector<NodeIndex> worker_nodes;
  for (std::optional<NodeIndex> node : placed) {
    if (!node) ++worker_counts[node.emplace(std::ranges::min(nodes_, {}, get_load))];
    worker_nodes.push_back(*node);
  }
  return worker_nodes;
}

}  // namespace roundtrip
