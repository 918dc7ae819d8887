// Sends the ranked graph to the workers that build its pieces. Worker w builds the pieces w, w + W and so on,
// as many at a time as its memory holds.
#pragma once

#include <vector>

#include "exchange/worker_context.h"
#include "graph/adjacency.h"
#include "graph/graph_piece.h"

namespace roundtrip {

// One worker's vertices, by local index. The sources in `in_edges` are ranks.
struct RankedShard {
  const GraphShard& shard;
  const Array<Vertex>& ranks;
  const Adjacency& in_edges;
  const Array<uint32_t>& out_degrees;
};

// Collective. Builds the pieces in [first_piece, end_piece), and returns this worker's in ascending order.
// `first_piece` is a multiple of the worker count.
std::vector<GraphPiece> build_pieces(WorkerContext& context, const RankedShard& shard,
                                     const GraphLayout& layout, uint32_t first_piece, uint32_t end_piece);

}  // namespace roundtrip
