// Chooses how to split a slice whose state has outgrown a worker's memory. Each function throws kOutOfMemory
// if only one path is left.
#pragma once

#include "search/heavy/slice_layers.h"

namespace roundtrip {

// For a slice whose inner layers are too large.
std::vector<Slice> split_inner_layers(const SliceLayers& layers);

// For a slice that has too many last edges; `edges` are those found so far.
std::vector<Slice> split_last_edges(const SliceLayers& layers, const EdgeSpans& edges);

// Returns slices for the cycles of one meeting vertex, which needs too much memory mainly on `larger_side`.
// `edges` are at least some of its last edges.
std::vector<Slice> split_meeting_vertex(const SliceLayers& layers, const EdgeSpans& edges,
                                        Direction larger_side);

}  // namespace roundtrip
