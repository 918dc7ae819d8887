#include "cluster/coordinator/restore/witness_selection.h"

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/membership/node_order.h"
#include "cluster/witness/quorum.h"

namespace roundtrip {
namespace {

// Removes nodes from the failure domain that has the most, until the others are a write quorum without it.
void limit_largest_domain(const Membership& membership, std::vector<NodeIndex>& nodes) {
  while (nodes.size() >= kQuorumListSizeMin) {
    const std::vector<NodeIndex> largest_domain =
        std::ranges::max(group_nodes_by_machine(membership, nodes), {}, &std::vector<NodeIndex>::size);
    if (nodes.size() - largest_domain.size() >= get_write_quorum_size(nodes.size())) return;
    // The node that was selected last goes first, so that the kept witnesses stay.
    const NodeIndex removed_node =
        *std::find_first_of(nodes.rbegin(), nodes.rend(), largest_domain.begin(), largest_domain.end());
    std::erase(nodes, removed_node);
  }
}

}  // namespace

bool is_witness_candidate(const Membership& membership, const Member& member) {
  return member.is_record_stored && !membership.is_seed(member) && !member.record.is_decommissioned();
}

WitnessSet select_witnesses(const Membership& membership, std::span<const NodeIndex> healthy_nodes,
                            const WitnessSet& current_list, bool keeps_witnesses) {
  std::vector<NodeIndex> kept_nodes;
  for (const NodeIndex node : healthy_nodes) {
    if (keeps_witnesses && kept_nodes.size() < kWitnessCountMax &&
        std::ranges::binary_search(current_list.addresses(), membership[node].get_address())) {
      kept_nodes.push_back(node);
    }
  }
  std::vector<NodeIndex> nodes = select_spread_nodes(membership, healthy_nodes, kWitnessCountMax, kept_nodes);
  if (membership.has_several_machines()) limit_largest_domain(membership, nodes);
  std::set<std::string> addresses;
  for (const NodeIndex node : nodes) addresses.insert(membership[node].get_address());
  for (const std::string& address : current_list.addresses()) {
    const std::optional<NodeIndex> node = membership.find_node(address);
    if (addresses.size() + 1 < kQuorumListSizeMin && node &&
        is_witness_candidate(membership, membership[*node]))
      addresses.insert(address);
  }
  WitnessSet list;
  list.mutable_addresses()->Assign(addresses.begin(), addresses.end());
  return list;
}

}  // namespace roundtrip
