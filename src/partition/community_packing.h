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
// none.
std::vector<std::vector<CommunityPart>> pack_communities(std::span<const CommunitySize> communities,
                                                         uint32_t partition_count);

}  // namespace roundtrip
