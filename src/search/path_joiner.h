// For both strategies: runs step 4 of search/kernel.cc within the limits of a worker, and writes the cycles.
// A slice is divided into parts, which are slices too, until the graph of each fits a block.
#pragma once

#include "search/paths/path_fallback.h"
#include "search/search_planner.h"
#include "search/start_separator.h"
#include "search/walks/block_builder.h"
#include "search/walks/graph_builder.h"
#include "search/walks/walk_counts.h"

namespace roundtrip {

class PathJoiner {
 public:
  PathJoiner(const SearchRequest& request, const SearchPlanner& planner, WorkBudget& budget,
             BlockBuilder& blocks, PathFallback& fallback);

  // Writes or defers all cycles of `slice` over `edges`, which it sorts, and from which it may remove edges
  // that are on no simple path. It reads no inner edge of depth 1: each source of depth 2 must be a neighbor
  // of the start vertex, and above it.
  void write_cycles(const Slice& slice, PrunedEdges& edges);
  // The same for a search of several start vertices, which differ from `slice` only in that.
  void write_starts(const Slice& slice, const PrunedEdges& edges);

 private:
  std::pair<double, uint32_t> estimate_blocks(const Slice& part) const;
  void write_slice(const Slice& slice, PrunedEdges& edges);
  std::vector<Slice> write_part(const Slice& part, double block_count);
  double build_part(const Slice& part);

  const SearchRequest& request_;
  const BlockLimits limits_;
  const size_t reference_count_max_;
  WorkBudget& budget_;
  BlockBuilder& blocks_;
  PathFallback& fallback_;
  size_t deferrable_start_count_;
  double meeting_edges_per_block_;  // from the latest parts

  StartSeparator separator_;
  GraphBuilder builder_;
  CycleGraph graph_;
  WalkCounts counts_;
};

}  // namespace roundtrip
