#pragma once

#include "search/layers/layer_store.h"
#include "search/slice.h"

namespace roundtrip {

// The edges of one layer that may lie on a closed walk. An edge may be in both lists.
struct PrunedLayer {
  std::array<std::span<const LayerEdge>, 2> get_lists() const { return {meeting_edges, inner_edges}; }

  std::span<const LayerEdge> meeting_edges;  // their targets may be meeting vertices
  Array<LayerEdge> inner_edges;              // their targets may be sources of the next layer's edges
};

// By Direction and by depth, from 1.
using PrunedEdges = std::array<std::array<PrunedLayer, kCycleLengthMax>, 2>;
using MeetingEdges = std::array<std::array<Array<LayerEdge>, kCycleLengthMax>, 2>;

// A meeting edge usually brings one or two inner edges.
inline constexpr double kEdgesPerMeetingEdge = 2.4;

inline size_t count_meeting_edges(const PrunedEdges& edges, const Slice& slice) {
  size_t count = 0;
  for (const Direction side : kDirections) {
    for (unsigned depth = 1; depth <= slice.depths[side]; ++depth)
      count += edges[side][depth].meeting_edges.size();
  }
  return count;
}

}  // namespace roundtrip
