// Divides work that has exceeded a limit, by what has been measured of it. The parts of every result have
// exactly the cycles of the whole.
#pragma once

#include "search/pruned_edges.h"

namespace roundtrip {

// Divides the rest of a range into tasks of about one quantum, given that the `done_count` start vertices
// before it took `elapsed_time` quanta.
std::vector<SearchTask> split_range(Vertex first_start, Vertex end_start, uint32_t done_count,
                                    double elapsed_time, uint32_t start_stride = 1);

// For a slice whose layer at `depth` of `side` does not fit. `partial_layer` is what was fetched of it. If
// most of its edges have one target, returns slices that divide their sources, and otherwise nothing.
std::vector<Slice> split_fan_in(const Slice& slice, LayerStore& store, LayerId partial_layer, Direction side,
                                unsigned depth);

// For a slice that has `load` times the pruned edges or the work that fit. `edges` has some or all of them.
std::vector<Slice> split_by_edges(const Slice& slice, const PrunedEdges& edges, double load);

// Joins neighbors among `slices`, which are in descending order, until about `count` are left.
std::vector<Slice> merge_slices(std::span<const Slice> slices, double count);

}  // namespace roundtrip
