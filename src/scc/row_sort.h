#pragma once

#include "scc/order_labels.h"

namespace roundtrip {

// Collective sample sort. Orders the rows by label and then by position, divides them evenly among the first
// `range_count` workers, and returns their labels. Rows without edges are dropped, with their out-edges.
// `weight` is the sum of all workers' row weights. Throws kOutOfMemory if a range does not fit its worker.
Array<OrderLabel> sort_rows(SccWorker& worker, OrderedGraph& graph, Array<OrderLabel> labels, uint64_t weight,
                            uint32_t range_count);

}  // namespace roundtrip
