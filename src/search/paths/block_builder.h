// Copies unblocked nodes from a LayeredGraph into blocks of bounded size, and passes each block to the path
// pass. The size of a block is counted in units: 1 for each path and reference, and 4 for each node and
// group, which bring an account.
#pragma once

#include <functional>

#include "results/cycle_graph.h"
#include "search/paths/node_list.h"
#include "search/search_limits.h"

namespace roundtrip {

// Runs the path pass on a block of unblocked nodes. It may modify the graph.
using PathPass = std::function<void(CycleGraph& graph)>;

class BlockBuilder {
 public:
  BlockBuilder(const SearchLimits& limits, PathPass run_path_pass);

  // Later groups are cycles of `start` over nodes of `graph`.
  void attach_graph(LayeredGraph& graph, Vertex start) {
    graph_ = &graph;
    start_ = start;
  }
  // Finishes copying the graph's nodes and resets their `copy_index`. Call it before any of them is removed.
  void release_nodes();

  // The most walks that one side of a group may have, so that a group adds at most half a block.
  double get_chunk_walk_count_max(unsigned depth) const { return chunk_walk_count_maxima_[depth]; }

  void add_self_loop();
  // Adds every pair of a head and a tail. No node has more walks than get_chunk_walk_count_max, or one.
  void add_groups(Vertex meeting, const NodeList& heads, const NodeList& tails);
  void flush_block();
  uint64_t get_flush_count() const { return flush_count_; }

 private:
  NodeList take_chunk(std::span<const Match>& matches, unsigned depth, double walk_count_max) const;
  void add_group(Vertex meeting, const NodeList& heads, const NodeList& tails);
  double get_block_size() const;
  void flush_full_block();
  void resolve_references();
  void number_nodes(std::span<uint32_t> references);
  void copy_nodes(size_t count);

  const SearchLimits& limits_;
  PathPass run_path_pass_;
  std::array<double, kCycleLengthMax> chunk_walk_count_maxima_{};  // by depth

  LayeredGraph* graph_ = nullptr;
  Vertex start_ = kNoVertex;
  Array<uint32_t> copied_nodes_;    // as pending references, in the order of their copies
  size_t finished_copy_count_ = 0;  // the later ones have only a `copy_index` so far

  CycleGraph block_;
  size_t resolved_count_ = 0;    // the later references of the block are pending
  double pending_size_max_ = 0;  // the most that resolving them can add
  double path_count_ = 0;
  double pair_count_ = 0;
  uint64_t flush_count_ = 0;
};

}  // namespace roundtrip
