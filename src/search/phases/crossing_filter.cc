#include "search/phases/crossing_filter.h"

namespace roundtrip {
namespace {

// The vertex of `cycle` at each position is tested in the order of the positions.
std::optional<unsigned> find_exit(const Slice& slice, std::span<const Vertex> cycle, auto is_foreign) {
  const auto length = static_cast<unsigned>(cycle.size());
  const std::array<unsigned, 2> lengths = cut_cycle(slice, length);
  if (is_foreign(cycle[lengths[kForward]])) return Slice::kMeetingPosition;
  for (const Direction side : kDirections) {
    for (unsigned depth = 1; depth < lengths[side]; ++depth) {
      if (is_foreign(cycle[side == kForward ? depth : length - depth]))
        return slice.get_position(side, depth);
    }
  }
  return std::nullopt;
}

}  // namespace

bool has_cycle(const SearchRequest& request, const Slice& slice, std::span<const Vertex> cycle) {
  if (!slice.has_cycle(cycle)) return false;
  if (request.task().phase() != SEARCH_PHASE_CROSSING) return true;
  const uint32_t partition_count = request.layout().partition_count();
  const auto is_foreign = [&](Vertex vertex) { return (vertex - cycle[0]) % partition_count != 0; };
  return std::ranges::any_of(cycle, is_foreign) &&
         (!slice.exit_position || find_exit(slice, cycle, is_foreign) == slice.exit_position);
}

std::vector<Slice> split_by_exit(const Slice& slice) {
  std::vector<Slice> parts(slice.exit_position ? 1 : slice.get_position_count(), slice);
  for (unsigned position = 0; !slice.exit_position && position < parts.size(); ++position)
    parts[position].exit_position = position;
  return parts;
}

bool select_crossing_edges(const Slice& slice, const Divider& partitions, const PrunedEdges& edges,
                           PrunedEdges& selected) {
  const unsigned exit = slice.exit_position.value();
  const uint32_t home = partitions.get_remainder(slice.start);
  const auto is_admitted = [&](Vertex vertex, unsigned position) {
    return position > exit || (partitions.get_remainder(vertex) != home) == (position == exit);
  };
  const Direction exit_side = exit < slice.depths[kForward] ? kForward : kBackward;
  for (const Direction side : {exit_side, get_opposite(exit_side)}) {
    size_t meeting_count = 0;
    for (unsigned depth = 1; depth <= slice.depths[side]; ++depth) {
      const auto select_edges = [&](const Array<LayerEdge>& all, unsigned position, Array<LayerEdge>& kept) {
        for (const LayerEdge edge : all) {
          if (is_admitted(get_target(edge), position) &&
              (depth == 1 || is_admitted(get_source(edge), slice.get_position(side, depth - 1))))
            kept.push_back(edge);
        }
      };
      auto& [meeting_edges, inner_edges] = selected[side][depth];
      meeting_edges.clear();
      inner_edges.clear();
      const unsigned position = slice.get_position(side, depth);
      // A half path must pass the exit before it ends.
      if (side != exit_side || position == Slice::kMeetingPosition || position > exit)
        select_edges(edges[side][depth].meeting_edges, Slice::kMeetingPosition, meeting_edges);
      select_edges(edges[side][depth].inner_edges, position, inner_edges);
      meeting_count += meeting_edges.size();
    }
    if (meeting_count == 0) return false;
  }
  return true;
}

}  // namespace roundtrip
