// Divides communities among partitions. The ranks are dense, so every partition must have the same number of
// vertices. It should also have the same number of edges, which is its memory, and the same work in the
// search. So a dense community shares its partitions with a sparse one, and a large one is cut at random.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace roundtrip {

struct CommunitySize {
  double vertex_count = 0;
  double degree_sum = 0;
  // Of the products of in-degree and out-degree: how many edges a search scans after it enters each edge
  // once.
  double product_sum = 0;

  void add_share(const CommunitySize& other, double share) {
    vertex_count += other.vertex_count * share;
    degree_sum += other.degree_sum * share;
    product_sum += other.product_sum * share;
  }
};

struct CommunityPart {
  uint32_t partition;
  double share;  // of the community
};

// Returns the parts of each community. Their shares sum to 1, apart from rounding; an empty community has
// none. A partition may exceed the mean by the share `slack`, so that fewer communities are cut. The ranking
// then evens out the vertex counts with the vertices of the lowest degrees, which have few edges.
std::vector<std::vector<CommunityPart>> pack_communities(std::span<const CommunitySize> communities,
                                                         uint32_t partition_count, double slack = 0);

struct PlacementEstimate {
  uint32_t partition_count = 1;
  double cut_edge_share = 0;
  double load_ratio = 1;  // the memory or the work of the largest partition, relative to the mean
};

// Of that packing, if the share `internal_share` of the edges stays in a community and the rest is random.
PlacementEstimate estimate_placement(std::span<const CommunitySize> communities, uint32_t partition_count,
                                     double slack, double internal_share);

}  // namespace roundtrip
