#pragma once

#include <vector>

#include "search/query/graph_reader.h"
#include "search/search_limits.h"

namespace roundtrip {

// Chooses the forward depth of a heavy start vertex and splits its cycles into slices that are expected to
// fit a worker and a time slice. It estimates the layers from samples; a slice that turns out too large is
// split again when it runs.
std::vector<Slice> plan_slices(PartitionClient& partitions, const GraphLayout& layout,
                               const SearchLimits& limits, Vertex start, double time_slice_seconds);

}  // namespace roundtrip
