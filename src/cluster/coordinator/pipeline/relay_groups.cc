#include "cluster/coordinator/pipeline/relay_groups.h"

#include <algorithm>
#include <cmath>

namespace roundtrip {
namespace {

// From here on, two hops take at most about a quarter of the messages.
constexpr size_t kRelayedNodeCountMin = 48;

}  // namespace

std::map<NodeIndex, RelayMembers> plan_relay_groups(
    const std::map<NodeIndex, std::vector<TaskRef>>& tasks_by_home, const Membership& membership,
    const TaskPlacer& placer) {
  if (tasks_by_home.size() < kRelayedNodeCountMin) return {};
  // Dealing the nodes in turn, the slow ones last, spreads those over the groups.
  std::vector<NodeIndex> nodes;
  for (const auto& [home, tasks] : tasks_by_home) nodes.push_back(home);
  std::ranges::stable_partition(nodes, [&](NodeIndex node) { return !placer.is_slow(node); });
  std::vector<RelayMembers> groups(static_cast<size_t>(std::sqrt(nodes.size())));
  for (size_t index = 0; index < nodes.size(); ++index) {
    RelayMember& member = *groups[index % groups.size()].Add();
    member.set_node(membership[nodes[index]].get_address());
    for (const TaskRef task : tasks_by_home.at(nodes[index])) member.add_destinations(task.task_index);
    member.set_is_relay(index < groups.size() || !placer.is_slow(nodes[index]));
  }
  std::map<NodeIndex, RelayMembers> groups_by_node;
  for (size_t index = 0; index < nodes.size(); ++index)
    groups_by_node[nodes[index]] = groups[index % groups.size()];
  return groups_by_node;
}

}  // namespace roundtrip
