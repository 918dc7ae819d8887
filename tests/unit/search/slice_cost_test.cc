#include "search/heavy/slice_cost.h"

#include <gtest/gtest.h>

namespace roundtrip {
namespace {

// A hub with a million in-edges and a few thousand out-edges, in a graph of mean degree 18.
constexpr std::array<SideSize, 2> kHubSides = {{{4, 1.2e5, 3.8e6, 6.4e7}, {2, 0, 1e6, 2.2e7}}};

SlicePlan select_plan(uint64_t vertex_count, uint32_t partition_count, size_t memory_mib,
                      const std::array<SideSize, 2>& sides, double time_slice_seconds = 0.5) {
  SearchRequest request;
  GraphLayout& layout = *request.mutable_layout();
  layout.set_vertex_count(vertex_count);
  layout.set_edge_count(18 * vertex_count);
  layout.set_partition_count(partition_count);
  layout.set_piece_count(4 * partition_count);
  const SliceMemory memory(layout, SearchLimits(request, memory_mib << 20, 8));
  return select_slice_plan(layout, memory, sides, time_slice_seconds);
}

TEST(SliceCostTest, ScansForAHubWithSlicesThatEachLieInOnePartition) {
  for (const uint32_t partition_count : {1, 7, 28, 140}) {
    for (const size_t memory_mib : {20, 70, 512}) {
      const SlicePlan plan = select_plan(17'000'000, partition_count, memory_mib, kHubSides);
      EXPECT_TRUE(plan.uses_scan) << partition_count << " partitions, " << memory_mib << " MiB";
      EXPECT_EQ(plan.slice_count % partition_count, 0);
      EXPECT_GE(plan.slice_count, 32);
    }
  }
}

TEST(SliceCostTest, ReadsTopDownIfTheLayersCoverLittleOfTheGraph) {
  EXPECT_FALSE(select_plan(2'000'000'000, 250, 512, kHubSides).uses_scan);
  const SlicePlan plan = select_plan(17'000'000, 8, 70, {{{4, 4e3, 9e4, 1.8e6}, {2, 0, 3e4, 6e5}}});
  EXPECT_FALSE(plan.uses_scan);
  EXPECT_EQ(plan.slice_count, 1);
}

TEST(SliceCostTest, PlansFewerSlicesForALongerTimeSliceAndMoreMemory) {
  EXPECT_LT(select_plan(17'000'000, 8, 512, kHubSides, 10).slice_count,
            select_plan(17'000'000, 8, 512, kHubSides).slice_count);
  EXPECT_LT(select_plan(2'000'000'000, 250, 512, kHubSides, 100).slice_count,
            select_plan(2'000'000'000, 250, 70, kHubSides, 100).slice_count);
}

}  // namespace
}  // namespace roundtrip
