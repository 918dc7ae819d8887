// Sends a shard's part of the ranked graph to the tasks that build the pieces. It visits the vertices in rank
// order, and a piece's chunks have these records:
//
//   kVertices  for one vertex: varints of its row, out-degree and in-degree, and its account
//   kInEdges   a group of the stream of those vertices' rows of sources
//   kOutEdges  a group of the rows of sources, and an ascending group of their targets
//
// With GraphLayout::omits_local_out_edges, kOutEdges has only the edges that are cut.
#pragma once

#include "partition/partition_task.h"

namespace roundtrip {

// The input blob is the shard's accounts, and the link values are the ranks of the sources.
EdgeCounts send_rows(const PartitionTask& task);
// Writes only kVertices, as a time-ordered job needs. `ranks` is by local index.
void send_ranked_vertices(const PartitionTask& task, const Array<Vertex>& ranks);

}  // namespace roundtrip
