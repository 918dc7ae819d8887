// For both strategies: runs step 4 of search/kernel.cc within the limits of a worker, and writes the cycles.
#pragma once

#include <functional>

#include "search/kernel.h"
#include "search/start_separator.h"
#include "search/walks/block_builder.h"

namespace roundtrip {

class PathJoiner {
 public:
  PathJoiner(const SearchRequest& request, const SearchPlanner& planner, WorkBudget& budget,
             BlockBuilder& blocks)
      : planner_(planner), budget_(budget), blocks_(blocks), joiner_(request, budget, graph_) {}

  // Returns the size of the slice's walks relative to the limits, and writes its cycles if that is at most 1.
  double write_graph(const Slice& slice, const PrunedEdges& pruned);
  // For a search of several start vertices, which differ from `slice` only in that. Defers those that exceed
  // a limit.
  void write_starts(const Slice& slice, const PrunedEdges& pruned);
  // For a slice whose `pruned` edges have `load` times the size that fits. Sorts `meeting_edges`, divides the
  // slice, and defers each part or calls select_part and `write_part`, which returns what write_graph does.
  void write_in_parts(const Slice& slice, double load, MeetingEdges& meeting_edges, PrunedEdges& pruned,
                      const std::function<double(const Slice&)>& write_part);
  // Leaves in `pruned` only those of the slice's sorted `meeting_edges` that `part` admits. Valid until the
  // next call.
  void select_part(const Slice& slice, const Slice& part, const MeetingEdges& meeting_edges,
                   PrunedEdges& pruned);

 private:
  const SearchPlanner& planner_;
  WorkBudget& budget_;
  BlockBuilder& blocks_;

  MeetingEdges part_edges_;
  StartSeparator separator_;
  WalkGraph graph_;
  SideJoiner joiner_;
};

}  // namespace roundtrip
