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

TEST(ModularityClusteringTest, JoinsWeaklyTiedNodesOnlyUpToTheLimit) {
  constexpr uint32_t kNodeCount = 100;
  Array<uint64_t> edges(5, pack_key(0, 1));
  for (uint32_t node = 0; node < kNodeCount; ++node)
    std::fill_n(edges.extend(100), 100, pack_key(node, node));
  const auto are_joined = [&](double weak_share_max) {
    const Array<uint32_t> clusters = cluster_by_modularity(edges, kNodeCount, weak_share_max);
    return clusters[0] == clusters[1];
  };
  EXPECT_TRUE(are_joined(0.03));
  EXPECT_FALSE(are_joined(0.015));
  std::fill_n(edges.extend(50), 50, pack_key(0, 1));
  EXPECT_TRUE(are_joined(0.015));
}

}  // namespace
}  // namespace roundtrip
