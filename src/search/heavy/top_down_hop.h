// The top-down last hop of a slice: reads the row of every vertex of every layer, which the partitions filter
// by the meeting class.
#pragma once

#include "search/heavy/slice_layers.h"
#include "search/heavy/slice_memory.h"

namespace roundtrip {

// Fills `edges` with the slice's last edges in ascending order, less most of those that the other side does
// not meet. Returns false, with the edges found so far, if they outgrow their memory.
bool try_find_last_edges(WorkerContext& context, RowStream& stream, const SliceMemory& memory,
                         SliceLayers& layers, LastEdges& edges);

}  // namespace roundtrip
