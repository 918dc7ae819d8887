#include "search/paths/node_rewriter.h"

namespace roundtrip {

bool NodeRewriter::try_expand_simple_paths(std::span<const Match> matches, size_t step_count_max,
                                           Array<Match>& output) {
  size_t step_count = 0;
  std::vector<Vertex> path;  // from the meeting vertex toward the start
  std::vector<uint32_t> pending;
  for (const Match match : matches) {
    const unsigned match_depth = graph_->get_node(get_node_index(match)).depth;
    path = {get_meeting_vertex(match)};
    for (pending = {get_node_index(match)}; !pending.empty();) {
      uint32_t index = pending.back();
      pending.pop_back();
      const LayeredGraph::Node node = graph_->get_node(index);
      path.resize(1 + match_depth - node.depth);
      if (std::ranges::count(path, node.vertex) > 0) continue;
      if (++step_count > step_count_max) return false;
      if (node.depth > 0) {
        path.push_back(node.vertex);
        graph_->visit_predecessors(node, [&](uint32_t predecessor) { pending.push_back(predecessor); });
        continue;
      }
      for (size_t i = match_depth; i > 0; --i) index = graph_->add_child(index, path[i]);
      output.push_back(make_match(path[0], index));
    }
  }
  return true;
}

void NodeRewriter::divide_match(Match match, double walk_count_max, Array<Match>& output) {
  if (graph_->get_node(get_node_index(match)).walk_count <= walk_count_max) return output.push_back(match);
  for (const uint32_t part : divide_node(get_node_index(match), walk_count_max)) {
    output.push_back(make_match(get_meeting_vertex(match), part));
  }
}

std::vector<uint32_t> NodeRewriter::divide_node(uint32_t index, double walk_count_max) {
  const LayeredGraph::Node node = graph_->get_node(index);
  if (node.walk_count <= std::max(walk_count_max, 1.0)) return {index};
  if (const auto known = parts_.find(index); known != parts_.end()) return known->second;
  std::vector<uint32_t> parts;
  graph_->visit_predecessors(node, [&](uint32_t predecessor) {
    for (const uint32_t parent : divide_node(predecessor, walk_count_max)) {
      const float walk_count = graph_->get_node(parent).walk_count;
      if (!parts.empty() && graph_->get_node(parts.back()).walk_count + walk_count <= walk_count_max) {
        graph_->merge_edge(parts.back(), parent);
      } else {
        parts.push_back(graph_->add_child(parent, node.vertex));
      }
    }
  });
  return parts_[index] = parts;
}

}  // namespace roundtrip
