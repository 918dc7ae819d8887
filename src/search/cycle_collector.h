// Ends the blocking pass: finds the vertices where the two sides meet, and copies the nodes that lead to them
// into a CycleGraph. Every node that is not copied is blocked. A node is copied only if a walk of the right
// length continues from it to the start, which depends on no path, so all paths share the result.
#pragma once

#include <functional>

#include "search/node_rewriter.h"
#include "search/search_limits.h"
#include "search/task_stack.h"

namespace roundtrip {

// Runs the path pass on a block of unblocked nodes. It may modify the graph.
using PathPass = std::function<void(CycleGraph& graph)>;

class CycleCollector {
 public:
  CycleCollector(const SearchRequest& request, const SearchLimits& limits, TaskStack& tasks,
                 PathPass run_path_pass)
      : request_(request), limits_(limits), tasks_(tasks), run_path_pass_(std::move(run_path_pass)) {}

  // Collects the cycles of `slice`, or pushes a part of them as tasks. `matches`, by Direction, must include
  // every edge of `graph` that ends in a meeting vertex of the slice; this sorts them. `blocking_time` is
  // what building `graph` cost, in time slices. Returns false if the tasks cover all meeting vertices of the
  // slice from some vertex on, including any above those of `matches`.
  bool collect_cycles(const Slice& slice, LayeredGraph& graph, std::array<Array<Match>, 2>& matches,
                      double blocking_time);
  void flush_block();
  uint64_t get_flush_count() const { return flush_count_; }

 private:
  // The matches of one meeting vertex on one side whose nodes have one depth.
  struct NodeList {
    std::span<const Match> matches;
    unsigned depth;
    double walk_count;
    double node_walk_count_max;
  };

  // What the requested cycles of one meeting vertex cost.
  struct Load {
    double pair_count = 0;
    double node_chunk_count = 0;  // the chunks that its largest node fills
  };

  void list_nodes(std::span<const Match> matches, std::vector<NodeList>& lists) const;
  bool is_requested_pair(const NodeList& heads, const NodeList& tails) const;
  double get_chunk_walk_count_max(unsigned depth) const;
  void collect_meeting(Vertex meeting, std::span<const Match> forward, std::span<const Match> backward);
  Load measure_load() const;
  void expand_walks(Direction direction);
  NodeList divide_nodes(NodeList list, Direction direction);
  bool try_defer_meeting(Vertex meeting, double child_count);
  std::span<const Match> take_chunk(std::span<const Match>& matches, double walk_count_max,
                                    double& walk_count) const;
  void add_groups(Vertex meeting, const NodeList& heads, const NodeList& tails);
  uint32_t copy_node(uint32_t index, Direction direction);
  void forget_copies();
  void discard_scratch_nodes();

  const SearchRequest& request_;
  const SearchLimits& limits_;
  TaskStack& tasks_;
  PathPass run_path_pass_;

  const Slice* slice_ = nullptr;
  LayeredGraph* graph_ = nullptr;
  std::array<std::vector<NodeList>, 2> lists_;
  NodeRewriter rewriter_;
  std::array<Array<Match>, 2> expanded_matches_;
  std::array<Array<Match>, 2> divided_matches_;
  Array<uint32_t> copied_nodes_;
  Array<uint32_t> node_stack_;

  CycleGraph block_;
  double block_size_ = 0;
  double block_pair_count_ = 0;
  uint64_t flush_count_ = 0;
};

}  // namespace roundtrip
