// Step 4 of search/kernel.cc, for both strategies: pairs the heads and tails among pruned edges, and writes
// the cycles.
#pragma once

#include <functional>

#include "search/start_separator.h"
#include "search/walks/block_builder.h"

namespace roundtrip {

// A LayerEdge with the index of an entry in place of its source.
using LinkedEdge = uint64_t;

class PathJoiner {
 public:
  PathJoiner(const SearchRequest& request, const SearchPlanner& planner, WorkBudget& budget,
             BlockBuilder& blocks)
      : request_(request), planner_(planner), budget_(budget), blocks_(blocks) {}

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
  void link_edges(std::span<const LayerEdge> edges, uint32_t first_entry, Array<LinkedEdge>& linked) const;
  WalkGraph::EntryList take_entries(std::span<const LinkedEdge>& ends, LinkedEdge last,
                                    Array<uint32_t>& entries) const;
  void add_entries(const Slice& slice, const PrunedEdges& pruned, Direction side);
  bool is_paired(const Slice& slice, unsigned head_length, unsigned tail_length) const;
  void take_half_paths(std::span<const LinkedEdge>& ends, Vertex meeting, Direction side, auto visit);
  void join_sides(const Slice& slice, const PrunedEdges& pruned);

  const SearchRequest& request_;
  const SearchPlanner& planner_;
  WorkBudget& budget_;
  BlockBuilder& blocks_;

  MeetingEdges part_edges_;
  StartSeparator separator_;
  WalkGraph graph_;
  bool has_self_loop_ = false;
  std::array<std::array<uint32_t, kCycleLengthMax>, 2> last_entries_{};  // by Direction and depth
  std::array<Array<LinkedEdge>, 2> half_path_ends_;
  Array<uint32_t> scratch_;
  Array<uint32_t> tail_entries_;
};

}  // namespace roundtrip
