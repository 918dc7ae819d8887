#pragma once

#include <span>

#include "search/layered_graph.h"

namespace roundtrip {

// Matches of one meeting vertex on one side whose nodes have one depth.
struct NodeList {
  std::span<const Match> matches;
  unsigned depth;
  double walk_count;
  double node_walk_count_max;
};

// The lists of one meeting vertex, by Direction and then by ascending depth.
using MeetingLists = std::array<Array<NodeList>, 2>;

// Removes the leading matches that have the meeting vertex of the first, and replaces `lists` with them.
inline void take_node_lists(const LayeredGraph& graph, std::span<const Match>& matches,
                            Array<NodeList>& lists) {
  lists.clear();
  const Match* match = matches.data();
  const Match* const end = match + matches.size();
  const auto is_same_meeting = [&] { return get_meeting_vertex(*match) == get_meeting_vertex(matches[0]); };
  while (match != end && is_same_meeting()) {
    const Match* const first = match;
    const unsigned depth = graph.get_node(get_node_index(*first)).depth;
    double walk_count = 0;
    float node_walk_count_max = 0;
    for (; match != end && is_same_meeting(); ++match) {
      const LayeredGraph::Node& node = graph.get_node(get_node_index(*match));
      if (node.depth != depth) break;
      walk_count += node.walk_count;
      node_walk_count_max = std::max(node_walk_count_max, node.walk_count);
    }
    lists.push_back({{first, match}, depth, walk_count, node_walk_count_max});
  }
  matches = {match, end};
}

}  // namespace roundtrip
