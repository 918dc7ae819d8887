#include "partition/search_plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

namespace roundtrip {
namespace {

// A random graph in which every degree is d has about d^L / L cycles of length L.
TEST(SearchPlanTest, EstimatesTheCyclesOfARegularGraph) {
  const std::vector<DegreeBucket> buckets(100, {.vertex_count = 1000, .degree_product = 100});
  const SearchPlan plan = plan_search(buckets, 1000000, 1, 6);
  ASSERT_EQ(plan.estimated_cycle_count_by_length_size(), 6);
  for (int length = 1; length <= 6; ++length) {
    const double expected = std::pow(10, length) / length;
    EXPECT_NEAR(plan.estimated_cycle_count_by_length(length - 1), expected, expected / 100);
  }
  EXPECT_THAT(plan.range_ends(), testing::ElementsAre(100000));
}

TEST(SearchPlanTest, RangesGrowWithRankAndHubsAreAlone) {
  const std::vector<DegreeBucket> buckets = {{1, 1e9}, {2, 1e8}, {1000, 1e4}, {100000, 400}, {1000000, 30}};
  const SearchPlan plan = plan_search(buckets, 10000000, 200, 6);
  const auto& ends = plan.range_ends();
  ASSERT_EQ(ends.size(), 200);
  EXPECT_THAT(std::span(ends.data(), 3), testing::ElementsAre(1, 2, 3));
  EXPECT_GT(ends[199] - ends[198], 10 * (ends[4] - ends[3]));
  EXPECT_EQ(ends[199], 1101003);
}

TEST(SearchPlanTest, CoversEveryVertexAtExtremeLengthsAndRangeCounts) {
  const std::vector<DegreeBucket> buckets = {{3, 1e18}, {7, 1}};
  for (const uint32_t max_length : {1, 2, 200}) {
    for (const uint32_t range_count : {0, 1, 1000}) {
      const SearchPlan plan = plan_search(buckets, 3000000000, range_count, max_length);
      EXPECT_LE(plan.range_ends_size(), std::clamp(range_count, 1u, 10u));
      EXPECT_EQ(*plan.range_ends().rbegin(), 10);
      EXPECT_TRUE(std::isfinite(*plan.estimated_cycle_count_by_length().rbegin()));
    }
  }
}

}  // namespace
}  // namespace roundtrip
