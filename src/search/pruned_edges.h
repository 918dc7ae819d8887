#pragma once

#include "search/layers/layer_store.h"
#include "search/slice.h"

namespace roundtrip {

// The edges of one layer that may lie on a closed walk, in any order. An edge may be in both lists.
struct PrunedLayer {
  std::array<std::span<const LayerEdge>, 2> get_lists() const { return {meeting_edges, inner_edges}; }

  Array<LayerEdge> meeting_edges;  // their targets may be meeting vertices
  Array<LayerEdge> inner_edges;    // their targets may be sources of the next layer's edges
};

// By Direction and by depth, from 1.
using PrunedEdges = std::array<std::array<PrunedLayer, kCycleLengthMax>, 2>;

inline size_t count_edges(const PrunedEdges& edges, const Slice& slice) {
  size_t count = 0;
  for (const Direction side : kDirections) {
    for (unsigned depth = 1; depth <= slice.depths[side]; ++depth)
      count += edges[side][depth].meeting_edges.size() + edges[side][depth].inner_edges.size();
  }
  return count;
}

// The lengths of the head and of the tail of a cycle of 2 or more edges, by Direction.
std::array<unsigned, 2> cut_cycle(const Slice& slice, unsigned length);

}  // namespace roundtrip
