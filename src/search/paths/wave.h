// A CycleGraph with its entries in one array and its pairings in another, so that a route is one index.
#pragma once

#include "results/cycle_graph.h"

namespace roundtrip {

struct Wave {
  struct Node {
    Vertex vertex;               // the start vertex only in a root
    uint32_t first_reference;    // the predecessors: nodes of the same start, direction and depth - 1
    uint32_t predecessor_count;  // 0 for a root, and 1 at depth 1
    uint8_t depth;               // 0 for a root
    Direction direction;
  };

  // The heads are forward nodes of one depth, and the tails backward nodes of one depth.
  struct Group {
    Vertex start;
    Vertex meeting;
    uint32_t first_reference;  // the heads, then the tails
    uint32_t head_count;
    uint32_t tail_count;

    bool is_self_loop() const { return head_count == 0; }
  };

  std::span<const uint32_t> get_predecessors(const Node& node) const {
    return {references.data() + node.first_reference, node.predecessor_count};
  }
  std::span<const uint32_t> get_heads(const Group& group) const {
    return {references.data() + group.first_reference, group.head_count};
  }
  std::span<const uint32_t> get_tails(const Group& group) const {
    return {references.data() + group.first_reference + group.head_count, group.tail_count};
  }

  uint32_t add_node(Vertex vertex, unsigned depth, Direction direction,
                    std::span<const uint32_t> predecessors) {
    nodes.push_back({vertex, add_references(predecessors), static_cast<uint32_t>(predecessors.size()),
                     static_cast<uint8_t>(depth), direction});
    return static_cast<uint32_t>(nodes.size() - 1);
  }
  void add_group(Vertex start, Vertex meeting, std::span<const uint32_t> heads,
                 std::span<const uint32_t> tails) {
    groups.push_back({start, meeting, add_references(heads), static_cast<uint32_t>(heads.size()),
                      static_cast<uint32_t>(tails.size())});
    add_references(tails);
  }
  void clear() {
    nodes.clear();
    groups.clear();
    references.clear();
  }

  Array<Node> nodes;
  Array<Group> groups;  // those that share a node are not separated by a group of another start vertex
  Array<uint32_t> references;

 private:
  uint32_t add_references(std::span<const uint32_t> node_indexes) {
    const auto first = static_cast<uint32_t>(references.size());
    for (const uint32_t node_index : node_indexes) references.push_back(node_index);
    return first;
  }
};

Wave make_wave(const CycleGraph& graph);
// In `wave`, the backward root of each start vertex follows its forward root.
CycleGraph make_cycle_graph(const Wave& wave);

}  // namespace roundtrip
