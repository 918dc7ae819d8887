#include "cluster/coordinator/membership/node_order.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <set>
#include <string_view>

namespace roundtrip {

std::vector<std::vector<NodeIndex>> group_nodes_by_machine(const Membership& membership,
                                                           std::span<const NodeIndex> nodes) {
  std::vector<NodeIndex> sorted_nodes(nodes.begin(), nodes.end());
  std::ranges::sort(sorted_nodes, [&](NodeIndex left, NodeIndex right) {
    return strverscmp(membership[left].get_address().c_str(), membership[right].get_address().c_str()) < 0;
  });
  std::vector<std::vector<NodeIndex>> groups;
  std::map<std::string_view, size_t> index_by_machine;
  for (const NodeIndex node : sorted_nodes) {
    const auto [entry, is_new] =
        index_by_machine.try_emplace(membership[node].get_info().machine(), groups.size());
    if (is_new) groups.emplace_back();
    groups[entry->second].push_back(node);
  }
  return groups;
}

std::vector<NodeIndex> select_spread_nodes(const Membership& membership,
                                           std::span<const NodeIndex> candidates, size_t count,
                                           std::span<const NodeIndex> kept_nodes) {
  struct RankedNode {
    NodeIndex node;
    size_t group_index;
    // To the nearest selected node, on the circle of all ranked nodes; 0 once this one is selected.
    size_t distance = SIZE_MAX;
  };
  std::set<NodeIndex> all_nodes(candidates.begin(), candidates.end());
  all_nodes.insert(kept_nodes.begin(), kept_nodes.end());
  const auto groups = group_nodes_by_machine(membership, std::vector(all_nodes.begin(), all_nodes.end()));
  std::vector<RankedNode> ranking;
  for (size_t index = 0; index < groups.size(); ++index) {
    for (const NodeIndex node : groups[index]) ranking.push_back({node, index});
  }

  std::vector<NodeIndex> selected_nodes;
  std::vector<size_t> selected_counts(groups.size());
  const auto select_node = [&](std::vector<RankedNode>::const_iterator position) {
    selected_nodes.push_back(position->node);
    ++selected_counts[position->group_index];
    const auto rank = static_cast<size_t>(position - ranking.cbegin());
    for (size_t offset = 0; offset < ranking.size(); ++offset) {
      size_t& distance = ranking[(rank + offset) % ranking.size()].distance;
      distance = std::min({distance, offset, ranking.size() - offset});
    }
  };
  for (const NodeIndex node : kept_nodes) select_node(std::ranges::find(ranking, node, &RankedNode::node));
  while (selected_nodes.size() < std::min(count, ranking.size())) {
    select_node(std::ranges::min_element(ranking, {}, [&](const RankedNode& entry) {
      return std::pair(entry.distance == 0 ? SIZE_MAX : selected_counts[entry.group_index],
                       SIZE_MAX - entry.distance);
    }));
  }
  return selected_nodes;
}

}  // namespace roundtrip
