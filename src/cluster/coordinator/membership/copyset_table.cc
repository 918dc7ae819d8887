#include "cluster/coordinator/membership/copyset_table.h"

#include <algorithm>
#include <cmath>

#include "base/divider.h"
#include "cluster/coordinator/membership/node_order.h"

namespace roundtrip {
namespace {

constexpr double kDistanceShareMin = 1.0 / 16;
// Three nodes with this distance are never among four consecutive ones.
constexpr size_t kDistanceMin = 2;
// A new table adds a copyset per three nodes to those that the stored blobs use, and a change of the old
// table adds about three. The old table serves until one node in this many has changed.
constexpr size_t kNodesPerToleratedChange = 4;

}  // namespace

void CopysetTable::update_members(const Membership& membership) {
  nodes_.resize(membership.size());
  std::vector<NodeIndex> members;
  size_t change_count = 0;
  bool has_changed_domain = false;
  for (NodeIndex node = 0; node < membership.size(); ++node) {
    const std::string& machine = membership[node].get_info().machine();
    // A node that is known only as the holder of a blob has neither an incarnation nor a machine.
    const bool is_member = !membership[node].record.is_decommissioned() &&
                           (membership[node].get_info().incarnation() != 0 || !machine.empty());
    if (is_member) members.push_back(node);
    change_count += is_member != nodes_[node].center.has_value();
    has_changed_domain |= is_member && nodes_[node].cell && nodes_[node].machine != machine;
  }
  if (change_count == 0 && !has_changed_domain) return;

  Domains domains = group_nodes_by_machine(membership, members);
  has_changed_domain |= std::exchange(has_one_machine_, domains.size() == 1) != (domains.size() == 1);
  if (has_one_machine_) {
    for (const Domains machines = std::exchange(domains, {}); const NodeIndex node : machines.front())
      domains.push_back({node});
  }
  rank_domains(domains, members.size());
  if (has_changed_domain || change_count > remaining_change_count_)
    return build_columns(membership, std::move(domains), members.size());
  remaining_change_count_ -= change_count;
  for (const NodeIndex node : members) {
    if (!nodes_[node].cell) insert_node(membership, node);
  }
}

std::optional<CopysetTable::Cell> CopysetTable::find_cell(NodeIndex node) const {
  return node < nodes_.size() ? nodes_[node].cell : std::nullopt;
}

bool CopysetTable::are_far_apart(NodeIndex left, NodeIndex right) const {
  const std::optional<double>& left_center = nodes_[left].center;
  const std::optional<double>& right_center = nodes_[right].center;
  return left_center && right_center && std::abs(*left_center - *right_center) >= distance_min_;
}

void CopysetTable::rank_domains(const Domains& domains, size_t node_count) {
  for (NodeState& state : nodes_) state.center.reset();
  double rank = 0;
  for (const std::vector<NodeIndex>& domain : domains) {
    const auto size = static_cast<double>(domain.size());
    for (const NodeIndex node : domain) nodes_[node].center = rank + size / 2;
    rank += size;
  }
  const size_t small_cluster_distance = std::clamp<size_t>(node_count / kColumnCount, 1, kDistanceMin);
  distance_min_ = std::max(kDistanceShareMin * rank, static_cast<double>(small_cluster_distance));
}

// A domain that spans two columns is no longer than the first, so no row has two of its nodes.
void CopysetTable::build_columns(const Membership& membership, Domains domains, size_t node_count) {
  remaining_change_count_ = node_count / kNodesPerToleratedChange;
  columns_ = {};
  for (NodeState& state : nodes_) state.cell.reset();
  size_t column = 0;
  const auto append_node = [&](NodeIndex node) {
    assign_cell(membership, node, {.row = columns_[column].initial_size++, .column = column});
    --node_count;
  };
  const auto get_even_size = [&] { return divide_rounding_up(node_count, kColumnCount - column); };
  for (; !domains.empty(); ++column) {
    const auto largest = std::ranges::max_element(domains, {}, &std::vector<NodeIndex>::size);
    if (largest->size() < get_even_size()) break;
    std::ranges::for_each(*largest, append_node);
    domains.erase(largest);
  }
  size_t column_size = domains.empty() ? 0 : get_even_size();
  for (const std::vector<NodeIndex>& domain : domains) {
    for (const NodeIndex node : domain) {
      if (columns_[column].initial_size == column_size) {
        ++column;
        column_size = get_even_size();
      }
      append_node(node);
    }
  }
}

// Takes the free cell whose row has the most members, all far from `node`. The end of the longest column
// always qualifies.
void CopysetTable::insert_node(const Membership& membership, NodeIndex node) {
  const auto has_member = [this](size_t row, const Column& column) {
    return row < column.nodes.size() && nodes_[column.nodes[row]].center;
  };
  Cell best_cell;
  ptrdiff_t best_member_count = -1;
  for (size_t column = 0; column < kColumnCount; ++column) {
    for (size_t row = 0; row <= columns_[column].nodes.size(); ++row) {
      const auto is_near = [&](const Column& other) {
        return has_member(row, other) && !are_far_apart(node, other.nodes[row]);
      };
      if (has_member(row, columns_[column]) || std::ranges::any_of(columns_, is_near)) continue;
      const ptrdiff_t member_count = std::ranges::count_if(columns_, std::bind_front(has_member, row));
      if (member_count <= best_member_count) continue;
      best_cell = {row, column};
      best_member_count = member_count;
    }
  }
  assign_cell(membership, node, best_cell);
}

void CopysetTable::assign_cell(const Membership& membership, NodeIndex node, Cell cell) {
  std::vector<NodeIndex>& column = columns_[cell.column].nodes;
  if (cell.row == column.size()) {
    column.push_back(node);
  } else {
    nodes_[std::exchange(column[cell.row], node)].cell.reset();
  }
  nodes_[node].cell = cell;
  nodes_[node].machine = membership[node].get_info().machine();
}

}  // namespace roundtrip
