// Divides the nodes into copysets: few fixed sets of three that are unlikely to fail together (Cidon et al.,
// "Copysets", 2013). A blob is lost only if all of its holders are, so the chance that some blob is lost
// grows with the number of distinct sets of holders, not with the number of blobs.
//
// The table has three columns, and each row is a copyset. A column is a third of the nodes in the order of
// node_order.h, or one failure domain that has more than that. A row's cell is vacant if its column is
// shorter.
//
// Nodes that are down keep their cells. A node that joins takes a vacant cell, that of a decommissioned node
// or a new row, so that the other rows stay. After many such changes, and in a new coordinator, the table is
// built anew; the result depends only on the addresses and the failure domains.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace roundtrip {

class Membership;

// Valid within one epoch.
using NodeIndex = uint32_t;

class CopysetTable {
 public:
  static constexpr size_t kColumnCount = 3;

  struct Cell {
    size_t row = 0;
    size_t column = 0;
  };
  struct Column {
    std::vector<NodeIndex> nodes;  // by row; a decommissioned node stays until another takes its cell
    size_t initial_size = 0;       // when the table was built
  };

  void update_members(const Membership& membership);

  const std::array<Column, kColumnCount>& get_columns() const { return columns_; }
  std::optional<Cell> find_cell(NodeIndex node) const;
  // Whether the nodes are in different failure domains, whose centers are at least a sixteenth of the cluster
  // apart in the order of node_order.h. On a single machine, each node is a domain. False for a
  // decommissioned node.
  bool are_far_apart(NodeIndex left, NodeIndex right) const;

 private:
  using Domains = std::vector<std::vector<NodeIndex>>;
  struct NodeState {
    std::optional<Cell> cell;
    std::string machine;           // when it got the cell
    std::optional<double> center;  // the mean rank of its failure domain; empty if it is decommissioned
  };

  void rank_domains(const Domains& domains, size_t node_count);
  void build_columns(const Membership& membership, Domains domains, size_t node_count);
  void insert_node(const Membership& membership, NodeIndex node);
  void assign_cell(const Membership& membership, NodeIndex node, Cell cell);

  std::array<Column, kColumnCount> columns_;
  std::vector<NodeState> nodes_;
  double distance_min_ = 0;
  bool has_one_machine_ = false;
  // The nodes that may still join or be decommissioned before the table is built anew.
  size_t remaining_change_count_ = 0;
};

}  // namespace roundtrip
