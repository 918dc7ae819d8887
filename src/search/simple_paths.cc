#include "search/simple_paths.h"

#include <vector>

namespace roundtrip {

bool try_expand_simple_paths(LayeredGraph& graph, std::span<const Match> matches, Vertex meeting,
                             size_t step_count_max, Array<Match>& expanded) {
  expanded.clear();
  size_t step_count = 0;
  std::vector<Vertex> path;  // from the meeting vertex toward the start
  std::vector<uint32_t> pending;
  for (const Match match : matches) {
    const unsigned match_depth = graph.get_node(get_node_index(match)).depth;
    path = {meeting};
    for (pending = {get_node_index(match)}; !pending.empty();) {
      uint32_t index = pending.back();
      pending.pop_back();
      const LayeredGraph::Node node = graph.get_node(index);
      path.resize(1 + match_depth - node.depth);
      if (std::ranges::count(path, node.vertex) > 0) continue;
      if (++step_count > step_count_max) return false;
      if (node.depth > 0) {
        path.push_back(node.vertex);
        graph.visit_predecessors(node, [&](uint32_t predecessor) { pending.push_back(predecessor); });
        continue;
      }
      for (size_t i = match_depth; i > 0; --i) index = graph.add_child(index, path[i]);
      expanded.push_back(make_match(meeting, index));
    }
  }
  return true;
}

}  // namespace roundtrip
