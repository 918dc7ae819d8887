// Factors individual cycles back into a CycleGraph: the distinct heads and tails of each group become paths
// of a trie. Stored one by one, the cycles that travelling paths return would not fit the disks.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "results/cycle_graph.h"

namespace roundtrip {

class CycleAssembler {
 public:
  // `wave` holds the groups that the cycles will belong to, and must outlive finish_graph.
  void start_graph(const CycleGraph& wave);
  // `cycle` has the vertices after the start.
  void add_cycle(uint32_t group_index, std::span<const Vertex> cycle);
  // The result pairs every head of a group with every tail that it does not intersect. That is exactly the
  // set of added cycles if all of the group's cycles were added; the caller checks the count.
  CycleGraph& finish_graph();
  uint64_t get_cycle_count() const { return cycle_count_; }

 private:
  uint32_t find_or_add_node(uint32_t parent, Vertex vertex);

  const CycleGraph* wave_ = nullptr;
  CycleGraph graph_;
  Array<uint32_t> forward_roots_;  // by group; the backward root follows the forward root
  boost::unordered_flat_map<uint64_t, uint32_t> children_;
  Array<uint64_t> members_;  // (2 * group + Direction) << 32 | node, with duplicates
  size_t distinct_member_count_ = 0;
  uint64_t cycle_count_ = 0;
};

}  // namespace roundtrip
