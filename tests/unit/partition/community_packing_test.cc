#include "partition/community_packing.h"

#include <gtest/gtest.h>

#include <random>

namespace roundtrip {
namespace {

CommunitySize make_community(double vertex_count, double degree) {
  return {vertex_count, 2 * degree * vertex_count, degree * degree * vertex_count};
}

TEST(CommunityPackingTest, CutsNoneOfNearlyEqualCommunities) {
  std::vector<CommunitySize> communities(131);
  for (size_t i = 0; i < communities.size(); ++i) {
    communities[i] =
        make_community(10'000 + static_cast<double>(i * 37 % 50), 18 + static_cast<double>(i % 7) / 100);
  }
  for (const std::vector<CommunityPart>& parts : pack_communities(communities, 131))
    EXPECT_EQ(parts.size(), 1);
}

TEST(CommunityPackingTest, SlackKeepsCommunitiesWholeThatDoNotDivideEvenly) {
  const std::vector<CommunitySize> communities(11, make_community(10'000, 18));
  for (const uint32_t partition_count : {2, 3, 4, 6, 12}) {
    const PlacementEstimate even = estimate_placement(communities, partition_count, 0, /*internal_share=*/1);
    EXPECT_GT(even.cut_edge_share, 0.04);
    EXPECT_LT(even.load_ratio, 1.03);
    const PlacementEstimate whole =
        estimate_placement(communities, partition_count, 0.1, /*internal_share=*/1);
    EXPECT_NEAR(whole.cut_edge_share, 0, 1e-9);
    EXPECT_NEAR(whole.load_ratio, 12.0 / 11, 1e-9);
  }
}

TEST(CommunityPackingTest, SpreadsFewCommunitiesInsteadOfCuttingMany) {
  const std::vector<CommunitySize> communities(131, make_community(10'000, 18));
  for (const uint32_t partition_count : {43, 120, 130}) {
    EXPECT_LT(estimate_placement(communities, partition_count, 0.02, /*internal_share=*/1).cut_edge_share,
              (131 % partition_count + 0.5) / 131);
  }
}

TEST(CommunityPackingTest, BalancesZipfSizesAndUnequalDensities) {
  std::mt19937 random;
  for (int trial = 0; trial < 300; ++trial) {
    SCOPED_TRACE(trial);
    const uint32_t partition_count = 2 + random() % 40;
    std::vector<CommunitySize> communities(1 + random() % 100);
    CommunitySize mean;
    for (size_t i = 0; i < communities.size(); ++i) {
      communities[i] =
          make_community(1e6 / static_cast<double>(i + 1), static_cast<double>(4 + random() % 60));
      mean.add_share(communities[i], 1.0 / partition_count);
    }
    communities.emplace_back();
    const std::vector<std::vector<CommunityPart>> parts = pack_communities(communities, partition_count);
    std::vector<CommunitySize> partitions(partition_count);
    for (size_t i = 0; i < communities.size(); ++i) {
      for (const CommunityPart& part : parts[i])
        partitions[part.partition].add_share(communities[i], part.share);
    }
    for (const CommunitySize& partition : partitions) {
      ASSERT_NEAR(partition.vertex_count / mean.vertex_count, 1, 0.06);
      ASSERT_NEAR(partition.degree_sum / mean.degree_sum, 1, 0.1);
      ASSERT_NEAR(partition.product_sum / mean.product_sum, 1, 0.2);
    }
  }
}

}  // namespace
}  // namespace roundtrip
