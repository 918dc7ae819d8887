// A set of cycles in factored form: the contents of one segment block.
//
// A node stands for the simple paths between a start vertex and the node's vertex that pass through one of
// its predecessor nodes; a root node stands for the start vertex alone. Forward nodes lead away from the
// start and backward nodes lead to it. A group stands for every cycle
//
//     (path of a head node) -> meeting vertex -> (path of a tail node)
//
// in which no vertex repeats. A group with no head and no tail is the self-loop of its start vertex.
#pragma once

#include <functional>
#include <span>

#include "graph/direction.h"
#include "graph/vertex.h"

namespace roundtrip {

inline constexpr unsigned kCycleLengthMax = 16;

// Bounds a reader's memory: the paths of all nodes of a block, counted before non-simple ones are dropped.
inline constexpr size_t kBlockPathCountMax = size_t{1} << 22;

// Throws kCorrupt if a cycle of `length` does not fit a row of `max_length` accounts.
inline void check_cycle_length(unsigned length, unsigned max_length) {
  if (length <= max_length) return;
  throw Error(ErrorCode::kCorrupt, "a block has a cycle of length {}; max_length is {}", length, max_length);
}

struct CycleGraph {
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
  unsigned get_cycle_length(const Group& group) const {
    if (group.is_self_loop()) return 1;
    return nodes[get_heads(group)[0]].depth + nodes[get_tails(group)[0]].depth + 2;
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
  // Adds a group whose references the caller fills in, and returns the first.
  uint32_t* reserve_group(Vertex start, Vertex meeting, size_t head_count, size_t tail_count) {
    const auto first = static_cast<uint32_t>(references.size());
    groups.push_back(
        {start, meeting, first, static_cast<uint32_t>(head_count), static_cast<uint32_t>(tail_count)});
    return references.extend(head_count + tail_count);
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

// Cycles of one length: `account_indexes` has `length` indexes into the block's accounts per cycle, in
// canonical rotation. A batch has at most a few thousand cycles.
using CycleBatchVisitor = std::function<void(unsigned length, std::span<const uint32_t> account_indexes)>;

}  // namespace roundtrip
