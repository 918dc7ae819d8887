// Keeps local cycles out of the crossing phase, whichever search has found the edges.
//
// Step 4 of search/kernel.cc pairs whole sets of heads and tails, so it cannot test single cycles. The exit
// of a cycle is therefore defined as the first position (search/slice.h) whose vertex is not at home: the
// meeting vertex, then the head from the start vertex outward, then the tail. A cycle is crossing exactly if
// it has an exit, and it has at most one. The cycles of a slice with one given exit are all cycles over a
// subset of the slice's edges: the vertices of earlier positions are at home, and that of the exit is not.
#pragma once

#include "search/pruned_edges.h"

namespace roundtrip {

// Whether `slice` of a task of the request's phase has `cycle`, which is simple and begins with the start.
bool has_cycle(const SearchRequest& request, const Slice& slice, std::span<const Vertex> cycle);

// One slice for each possible exit, or only `slice` if it has one.
std::vector<Slice> split_by_exit(const Slice& slice);

// Replaces `selected` with those of the `edges` that may lie on a cycle with the exit of `slice`. Returns
// false if there is no such cycle.
bool select_crossing_edges(const Slice& slice, const Divider& partitions, const PrunedEdges& edges,
                           PrunedEdges& selected);

}  // namespace roundtrip
