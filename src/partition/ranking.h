// Ranks vertices by descending in-degree times out-degree. Within a bucket of similar small products they are
// ordered by their degrees, so that consecutive rows have similar lengths (graph/packed_rows.h). Ties go by
// shard and then by local index. Only counts travel, never vertices: a histogram gives each bucket its first
// rank, and the bucket's owner divides the bucket among the distinct degrees and the shards.
#pragma once

#include <vector>

#include "exchange/exchange.h"
#include "graph/adjacency.h"

namespace roundtrip {

// Consecutive ranks whose degree products differ by at most an eighth.
struct DegreeBucket {
  uint64_t vertex_count = 0;
  double degree_product = 0;
};

struct Ranking {
  Array<Vertex> ranks;  // by local index; kNoVertex for a vertex without edges
  // The same on every worker.
  uint64_t vertex_count = 0;
  std::vector<DegreeBucket> buckets;  // in rank order; none is empty
};

// Collective. A vertex has either edges in both directions or none. Without `groups_degrees`, the order is
// that of version 0.1.0: by the product alone, rounded to 24 significant bits.
Ranking rank_vertices(Exchange& exchange, const Adjacency& in_edges, const Array<uint32_t>& out_degrees,
                      bool groups_degrees);

}  // namespace roundtrip
