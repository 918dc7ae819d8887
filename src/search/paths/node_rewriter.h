// Rewrites the matches of one meeting vertex into equivalent ones over scratch nodes, when the merged nodes
// stand for too many walks to be written as they are.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "search/layered_graph.h"

namespace roundtrip {

class NodeRewriter {
 public:
  // Scratch nodes are appended to `graph`, and removed by discard_nodes.
  void attach_graph(LayeredGraph& graph) {
    graph_ = &graph;
    original_size_ = graph.get_size();
  }
  size_t get_scratch_bytes() const { return graph_->get_memory_bytes() - original_size_.get_bytes(); }
  void discard_nodes() {
    graph_->truncate(original_size_);
    if (!parts_.empty()) parts_.clear();
  }

  // In a small dense graph nearly all long walks repeat a vertex. This appends to `output` one match, over a
  // chain of unmerged nodes, for each simple half path. Returns false if that takes over `step_count_max`
  // steps.
  bool try_expand_simple_paths(std::span<const Match> matches, size_t step_count_max, Array<Match>& output);

  // Appends to `output` matches whose nodes each have at most `walk_count_max` walks (or one), and together
  // the walks of `match`.
  void divide_match(Match match, double walk_count_max, Array<Match>& output);

 private:
  std::vector<uint32_t> divide_node(uint32_t index, double walk_count_max);

  LayeredGraph* graph_ = nullptr;
  LayeredGraph::Size original_size_{};
  // Kept so that the meeting vertices of one block share the parts of a node.
  boost::unordered_flat_map<uint32_t, std::vector<uint32_t>> parts_;
};

}  // namespace roundtrip
