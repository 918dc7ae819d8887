#include "search/paths/meeting_split.h"

#include <boost/unordered/unordered_flat_set.hpp>

namespace roundtrip {

std::vector<Slice> split_meeting_walks(const Slice& slice, const LayeredGraph& graph, Vertex meeting,
                                       const MeetingLists& lists, double child_count) {
  std::array<VertexClass, kCycleLengthMax> vertices;
  vertices.fill(kNoVertices);
  std::array<size_t, kCycleLengthMax> node_counts{};
  std::array<double, kCycleLengthMax> side_walk_counts{};
  for (const Direction direction : kDirections) {
    boost::unordered_flat_set<uint32_t> visited;
    std::vector<uint32_t> pending;
    double walk_count = 0;
    for (const NodeList& list : lists[direction]) {
      walk_count += list.walk_count;
      for (const Match match : list.matches) pending.push_back(get_node_index(match));
    }
    while (!pending.empty()) {
      const uint32_t index = pending.back();
      pending.pop_back();
      const LayeredGraph::Node& node = graph.get_node(index);
      if (node.depth == 0 || !visited.insert(index).second) continue;
      const unsigned position = slice.get_position(direction, node.depth);
      vertices[position].add_vertex(node.vertex);
      ++node_counts[position];
      side_walk_counts[position] = walk_count;
      graph.visit_predecessors(node, [&](uint32_t predecessor) { pending.push_back(predecessor); });
    }
  }
  const auto get_priority = [&](unsigned position) {
    return std::tuple(vertices[position].is_divisible(), side_walk_counts[position], node_counts[position]);
  };
  unsigned best_position = 0;
  for (unsigned position = 1; position + 1 < slice.search_depth; ++position) {
    if (get_priority(position) > get_priority(best_position)) best_position = position;
  }
  if (!vertices[best_position].is_divisible()) return {};
  Slice single_meeting = slice;
  single_meeting.classes[slice.get_meeting_position()] = VertexClass::from_vertex(meeting);
  return single_meeting.split_class(best_position, vertices[best_position],
                                    std::min(child_count, static_cast<double>(node_counts[best_position])));
}

}  // namespace roundtrip
