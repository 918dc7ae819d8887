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

}  // namespace roundtrip
