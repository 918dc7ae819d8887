// Ends the blocking pass: finds the vertices where the two sides meet, and has a BlockBuilder copy the
// nodes that lead to them. Every node that is not copied is blocked. A node is copied only if a walk of the
// right length continues from it to the start, which depends on no path, so all paths share the result.
#pragma once

#include "search/paths/block_builder.h"
#include "search/paths/node_rewriter.h"
#include "search/task_stack.h"

namespace roundtrip {

class CycleCollector {
 public:
  CycleCollector(const SearchRequest& request, const SearchLimits& limits, TaskStack& tasks,
                 PathPass run_path_pass)
      : request_(request), limits_(limits), tasks_(tasks), builder_(limits, std::move(run_path_pass)) {}

  // Collects the cycles of `slice`, or pushes a part of them as tasks. `matches`, by Direction, must include
  // every edge of `graph` that ends in a meeting vertex of the slice; this sorts them. `blocking_time` is
  // what building `graph` cost, in time slices. Returns false if the tasks cover all meeting vertices of the
  // slice from some vertex on, including any above those of `matches`.
  bool collect_cycles(const Slice& slice, LayeredGraph& graph, std::array<Array<Match>, 2>& matches,
                      double blocking_time);
  void flush_block() { builder_.flush_block(); }
  uint64_t get_flush_count() const { return builder_.get_flush_count(); }
  // The matches so far whose meeting vertex was on both sides.
  uint64_t get_paired_match_count() const { return paired_match_count_; }

 private:
  // What the requested cycles of one meeting vertex cost.
  struct Load {
    double pair_count = 0;
    double node_chunk_count = 0;  // the chunks that its largest node fills
  };

  bool is_requested_pair(const NodeList& heads, const NodeList& tails) const;
  void collect_meeting(Vertex meeting);
  Load measure_load() const;
  void expand_walks(Direction direction);
  NodeList divide_nodes(NodeList list, Direction direction);
  void discard_scratch_nodes();

  const SearchRequest& request_;
  const SearchLimits& limits_;
  TaskStack& tasks_;
  BlockBuilder builder_;
  uint64_t paired_match_count_ = 0;

  const Slice* slice_ = nullptr;
  LayeredGraph* graph_ = nullptr;
  MeetingLists lists_;
  NodeRewriter rewriter_;
  std::array<Array<Match>, 2> expanded_matches_;
  std::array<Array<Match>, 2> divided_matches_;
};

}  // namespace roundtrip
