#pragma once

#include "search/heavy/slice_side.h"

namespace roundtrip {

// Both sides of a slice, and what they share.
struct SliceLayers {
  SliceLayers(const Slice& searched_slice, const RowStream& row_stream)
      : slice(searched_slice),
        stream(row_stream),
        sides{SliceSide(slice, kForward, stream, graph, scratch),
              SliceSide(slice, kBackward, stream, graph, scratch)} {}
  SliceLayers(const SliceLayers&) = delete;

  // What the layers leave of `bytes_max`.
  size_t get_free_bytes(size_t bytes_max) const {
    const size_t used_bytes =
        graph.get_memory_bytes() + sides[kForward].get_memory_bytes() + sides[kBackward].get_memory_bytes();
    return bytes_max - std::min(bytes_max, used_bytes);
  }

  const Slice& slice;
  RowStream stream;
  LayeredGraph graph;
  SliceSide::Scratch scratch;
  std::array<SliceSide, 2> sides;  // by Direction
};

}  // namespace roundtrip
