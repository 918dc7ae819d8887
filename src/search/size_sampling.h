#pragma once

#include "graph/graph_partition.h"

namespace roundtrip {

// Estimates the edges in the `search_depth` layers of a search from a vertex near `start`, without a query.
// Ranks follow degrees in every partition, so a row of `partition` stands in for all rows of the same key.
double sample_search_size(const GraphPartition& partition, Vertex start, unsigned search_depth);

}  // namespace roundtrip
