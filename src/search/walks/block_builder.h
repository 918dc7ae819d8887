// Cuts walk graphs into blocks of bounded size, and packs small graphs together. The size of a block is the
// memory that it takes on its way into a segment, in bytes.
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

  // A set of the block whose references name entries of the graph from `first_references` on.
  struct PendingSet {
    CycleGraph::Depths depths;
    size_t index;
    std::array<size_t, 2> first_references;  // by Direction
  };

  double get_walk_bytes(unsigned depth) const;
  double get_chunk_walk_count_max(unsigned depth) const;
  void divide_entry(uint32_t index, double walk_count_max, Array<uint32_t>& parts);
  EntryChunk take_chunk(WalkGraph::EntryList& entries, double walk_count_max) const;
  uint32_t add_start(Vertex start);
  void add_large_pairing(WalkGraph::Pairing pairing);
  void add_pairing(const WalkGraph::Pairing& pairing, EntryChunk heads, EntryChunk tails);
  CycleGraph::PairingSet& select_pairing_set(CycleGraph::Depths depths);
  void flush_full_block();
  void resolve_references();
  void number_entries(Direction side, unsigned depth, std::span<Reference> references);
  void copy_entries(Direction side, unsigned depth);

  const BlockLimits limits_;
  BlockSink write_block_;

  WalkGraph* graph_ = nullptr;
  std::array<double, 2> walk_bytes_{};         // the most that one walk adds, by Direction
  std::array<double, 2> walk_count_maxima_{};  // of one side of a pairing, by Direction
  // Kept so that the pairings of one block share the parts of an entry.
  boost::unordered_flat_map<uint32_t, std::vector<uint32_t>> parts_by_entry_;
  Array<uint32_t> copy_indexes_;  // by entry of the graph: its index in its layer of the block, or UINT32_MAX

  CycleGraph block_;
  Array<PendingSet> pending_sets_;
  // By Direction and depth: how many of the layer's last vertices are still indexes of entries of the graph.
  std::array<std::array<size_t, kEntryDepthMax + 1>, 2> pending_entry_counts_{};
  size_t pending_reference_count_ = 0;
  double pending_size_max_ = 0;  // the most that resolving the pending references can add
  double block_size_ = 0;
  double pair_count_ = 0;
};

}  // namespace roundtrip
