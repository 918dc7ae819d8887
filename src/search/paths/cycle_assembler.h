// Factors individual cycles back into a Wave: the distinct heads and tails of each group become paths
// of a trie. Stored one by one, the cycles that travelling paths return would not fit the disks.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "search/paths/path_bundle.h"
#include "search/paths/wave.h"

namespace roundtrip {

class CycleAssembler {
 public:
  explicit CycleAssembler(VertexCodec codec) : codec_(codec) {}

  // `wave` holds the groups that the cycles will belong to, and must outlive finish_graph.
  void start_graph(const Wave& wave);
  // Adds the paths of `bundle`, which have closed. Throws kCorrupt if the wave does not have its group.
  void add_cycles(const PathBundle& bundle);
  // The result pairs every head of a group with every tail that it does not intersect. That is exactly the
  // set of added cycles if all of the group's cycles were added; the caller checks the count.
  Wave& finish_graph();
  uint64_t get_cycle_count() const { return cycle_count_; }

 private:
  uint32_t find_or_add_node(uint32_t parent, Vertex vertex);
  void add_heads(const PathBundle& bundle);

  VertexCodec codec_;
  const Wave* wave_ = nullptr;
  Wave graph_;
  Array<uint32_t> forward_roots_;  // by group; the backward root follows the forward root
  boost::unordered_flat_map<uint64_t, uint32_t> children_;
  Array<uint64_t> members_;  // (2 * group + Direction) << 32 | node, with duplicates
  size_t distinct_member_count_ = 0;
  uint64_t cycle_count_ = 0;
  // A hash of the group and the prefixes of each bundle. The heads of a group return once per tail. A
  // collision would omit heads, and fail the caller's check of the count.
  boost::unordered_flat_set<uint64_t> added_head_lists_;
};

}  // namespace roundtrip
