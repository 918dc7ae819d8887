// Derives a partition's local out-edges, whose targets it also owns, from its in-edges.
#pragma once

#include "graph/graph_partition.h"

namespace roundtrip {

// Requires the backward rows, and a forward table in which no row has been stored. Afterwards each forward
// row has its local targets. Allocates about `spare_bytes` beyond the two tables.
void transpose_local_edges(GraphPartition& partition, uint64_t spare_bytes, const PieceLoop& for_each_piece);

}  // namespace roundtrip
