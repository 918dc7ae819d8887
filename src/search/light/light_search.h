// The state of one light start vertex between the rounds of its batch.
#pragma once

#include "graph/direction.h"
#include "graph/vertex.h"
#include "search/query/vertex_filter.h"

namespace roundtrip {

// What an edge takes in the MeetingFinder if it is unblocked, and what an edge into a layer takes in addition
// as a node of the LayeredGraph.
inline constexpr size_t kCompletionBytesPerEdge = 20;
inline constexpr size_t kCompletionBytesPerInnerEdge = 40;

struct LightSearch {
  struct Side {
    // An estimate of the walks that end with an edge out of the frontier; until its rows arrive, in it.
    float walk_count;
    uint8_t depth;          // the number of layers
    bool has_fingerprints;  // in the frontier's rows, so the side is complete
    uint64_t frontier_neighbor_count;
    uint64_t neighbor_count;
  };

  // The side that the next round extends.
  Direction select_side() const {
    const auto& [forward, backward] = sides;
    if (forward.has_fingerprints || backward.has_fingerprints)
      return forward.has_fingerprints ? kBackward : kForward;
    return std::pair(forward.walk_count, forward.depth) < std::pair(backward.walk_count, backward.depth)
               ? kForward
               : kBackward;
  }

  // The most memory that finding the cycles over the layers so far can take.
  size_t get_completion_bytes() const {
    size_t bytes = 0;
    for (const Side& side : sides) {
      bytes += side.neighbor_count * kCompletionBytesPerEdge +
               (side.neighbor_count - side.frontier_neighbor_count) * kCompletionBytesPerInnerEdge;
    }
    return bytes;
  }

  Vertex start;
  Direction extended_side;  // in the current round
  std::array<Side, 2> sides;
  VertexFilter::Shape filter_shape;  // for the last round
};

}  // namespace roundtrip
