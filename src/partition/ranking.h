// Ranks vertices by descending in-degree times out-degree, rounded to 24 significant bits; ties go by shard
// and then by local index. Only counts travel, never vertices: a histogram gives each bucket of products its
// first rank, and the bucket's owner divides the bucket among the distinct products and the shards.
#pragma once

#include <vector>

#include "exchange/exchange.h"
#include "graph/adjacency.h"

namespace roundtrip {

// Consecutive ranks whose degree products differ by less than 1%.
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

// Collective. A vertex has either edges in both directions or none.
Ranking rank_vertices(Exchange& exchange, const Adjacency& in_edges, const Array<uint32_t>& out_degrees);

}  // namespace roundtrip
