// Cuts walk graphs into blocks of bounded size, and packs small graphs together. The size of a block is
// counted in units: 1 for each path and reference, and 4 for each entry and pairing, which bring an account.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <vector>

#include "results/cycle_graph.h"
#include "search/search_planner.h"
#include "search/walks/walk_graph.h"

namespace roundtrip {

// Lists the cycles of a block. It may modify the block.
using BlockSink = std::function<void(CycleGraph& block)>;

class BlockBuilder {
 public:
  BlockBuilder(const BlockLimits& limits, BlockSink write_block);

  // Entries with too many walks for one block are divided. This estimates by how much that grows `graph`.
  double estimate_added_size(const WalkGraph& graph) const;
  // `depths`, by Direction, bound the edges of a half path.
  void add_graph(WalkGraph& graph, std::array<unsigned, 2> depths);
  void add_self_loop(Vertex start);
  void flush_block();

 private:
  // Entries of one depth and one side.
  struct EntryChunk {
    WalkGraph::EntryList entries;
    double walk_count;
  };

  double get_chunk_walk_count_max(unsigned depth) const;
  void divide_entry(uint32_t index, double walk_count_max, std::vector<uint32_t>& parts);
  EntryChunk take_chunk(WalkGraph::EntryList& entries, double walk_count_max) const;
  void add_large_pairing(WalkGraph::Pairing pairing);
  void add_pairing(Vertex meeting, EntryChunk heads, EntryChunk tails);
  double get_block_size() const;
  void flush_full_block();
  void resolve_references();
  void number_entries(std::span<uint32_t> references);
  void copy_entries(size_t count);
  void release_entries();

  const BlockLimits limits_;
  BlockSink write_block_;

  WalkGraph* graph_ = nullptr;
  std::array<double, 2> walk_units_{};         // the most that one walk adds, by Direction
  std::array<double, 2> walk_count_maxima_{};  // of one side of a pairing, by Direction
  // Kept so that the pairings of one block share the parts of an entry.
  boost::unordered_flat_map<uint32_t, std::vector<uint32_t>> parts_by_entry_;
  Array<uint32_t> copy_indexes_;    // by entry of the graph: its index in the block, or UINT32_MAX
  Array<uint32_t> copied_entries_;  // in the order of their copies
  size_t finished_copy_count_ = 0;  // the later ones have only an index so far

  CycleGraph block_;
  size_t resolved_count_ = 0;    // the later references of the block still name entries of the graph
  double pending_size_max_ = 0;  // the most that resolving them can add
  double path_count_ = 0;
  double pair_count_ = 0;
};

}  // namespace roundtrip
