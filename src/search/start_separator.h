// Divides the pruned edges of a search from several start vertices among them. Each start vertex costs only
// the edges that it reaches.
#pragma once

#include "search/pruned_edges.h"

namespace roundtrip {

class StartSeparator {
 public:
  // Copies the first `depths` layers of `edges`, by Direction. Returns the start vertices that have an edge
  // on both sides, in ascending order.
  std::span<const Vertex> assign_edges(const PrunedEdges& edges, std::array<unsigned, 2> depths);
  // The edges of the walks from or to `start` over higher vertices, and its self-loop.
  // Valid until the next call.
  PrunedEdges& select_start(Vertex start);

 private:
  struct LayerCopy {
    // Each is a LayerEdge with its halves swapped, in ascending order.
    Array<uint64_t> meeting_edges_by_source;
    Array<uint64_t> inner_edges_by_source;
  };

  std::array<unsigned, 2> depths_{};
  std::array<std::array<LayerCopy, kCycleLengthMax>, 2> layers_;
  std::array<Array<Vertex>, 2> sources_;
  Array<Vertex> starts_;
  PrunedEdges selected_;
};

}  // namespace roundtrip
