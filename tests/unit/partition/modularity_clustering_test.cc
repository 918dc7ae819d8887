#include "partition/modularity_clustering.h"

#include <gtest/gtest.h>

#include <random>

#include "graph/packed_key.h"

namespace roundtrip {
namespace {

TEST(ModularityClusteringTest, FindsPlantedClustersWithHalfOfTheEdgesAtRandom) {
  constexpr uint32_t kNodeCount = 200;
  constexpr uint32_t kClusterSize = 40;
  std::mt19937 random;
  Array<uint64_t> edges;
  while (edges.size() < 10'000) {
    const uint32_t node = random() % kNodeCount;
    edges.push_back(pack_key(node, random() % kNodeCount));
    edges.push_back(pack_key(node, node - node % kClusterSize + random() % kClusterSize));
  }
  const Array<uint32_t> clusters = cluster_by_modularity(edges, kNodeCount + 1);
  for (uint32_t node = 1; node <= kNodeCount; ++node) {
    EXPECT_EQ(clusters[node] != clusters[node - 1], node % kClusterSize == 0) << node;
  }
}

}  // namespace
}  // namespace roundtrip
