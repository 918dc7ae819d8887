// The plans for the nightly job and for a tenth of it, on machines of two cores and 8 GiB with default
// options. Both graphs have 131 equal communities, in which three edges in four stay.
#include <gmock/gmock.h>

#include "cluster/coordinator/planning/strategy_planner.h"
#include "cluster/memory_plan.h"

namespace roundtrip {
namespace {

constexpr uint32_t kCommunityCount = 131;
constexpr uint64_t kNodeMemoryBytes = 4'199'397'376;
constexpr uint64_t kBytesPerVertex = 24;
constexpr uint64_t kBytesPerEdge = 8;

struct Plan {
  uint32_t partition_count = 0;
  SearchStrategy strategy = STRATEGY_AUTO;
  SearchSlots slots;
  int range_count = 0;
};

// Takes the steps of the partition phase.
Plan plan_job(uint32_t node_count, uint64_t vertex_count, uint64_t edge_count, double link_bytes_per_second) {
  const ClusterShape cluster{node_count, /*thread_count=*/2, get_work_memory_bytes(kNodeMemoryBytes)};
  Job job;
  job.checkpoint.mutable_spec()->set_max_length(6);
  job.checkpoint.mutable_spec()->set_strategy(STRATEGY_AUTO);
  for (int phase = 0; phase <= PHASE_SEARCH; ++phase) {
    PhaseCost& cost = *job.record.add_phase_costs();
    cost.set_network_bytes(edge_count * kBytesPerEdge);
    cost.set_peak_link_rate(link_bytes_per_second);
  }
  const uint64_t graph_bytes = vertex_count * kBytesPerVertex + edge_count * kBytesPerEdge;
  const SearchShape shape =
      plan_search(job.get_spec(), graph_bytes, edge_count, cluster, link_bytes_per_second);

  const std::vector<CommunitySize> communities(
      kCommunityCount, {static_cast<double>(vertex_count) / kCommunityCount,
                        2 * static_cast<double>(edge_count) / kCommunityCount, /*product_sum=*/1});
  std::vector<PlacementEstimate> placements;
  for (const uint32_t count : shape.community_partition_counts) {
    for (const double slack : {0.0, 0.02, 0.05, 0.11})
      placements.push_back(estimate_placement(communities, count, slack, /*internal_share=*/0.75));
  }
  const PlacementEstimate placement = std::ranges::min(placements, {}, shape.estimate_seconds);

  JobCheckpoint part;
  PartitionResult& graph = *part.mutable_partition();
  graph.mutable_layout()->set_partition_count(placement.partition_count);
  graph.mutable_layout()->set_vertex_count(vertex_count);
  graph.mutable_layout()->set_edge_count(edge_count);
  graph.mutable_layout()->set_follows_communities(true);
  graph.mutable_layout()->set_cut_edge_share(placement.cut_edge_share);
  const uint64_t partition_bytes = graph_bytes / placement.partition_count;
  graph.add_pieces()->set_memory_bytes(partition_bytes);
  for (uint64_t index = 1; index <= shape.range_count; ++index)
    graph.mutable_plan()->add_range_ends(vertex_count * index / shape.range_count);
  plan_strategy(job, cluster, /*has_one_host=*/false, part);
  return {placement.partition_count, part.strategy_choice().strategy(),
          plan_search_slots(cluster.thread_count, cluster.work_memory_bytes, partition_bytes, 1, 1),
          graph.plan().range_ends_size()};
}

// Such machines have been measured at 136 to 171 MB/s.
class NightlyPlanTest : public testing::TestWithParam<double> {};
INSTANTIATE_TEST_SUITE_P(LinkRates, NightlyPlanTest, testing::Values(80e6, 150e6, 250e6));

TEST_P(NightlyPlanTest, TheFullSizeGetsThreeReplicasOfWholeCommunities) {
  // Three of 400 nodes are seeds, and some may be down.
  for (const uint32_t node_count : {393, 395, 397}) {
    SCOPED_TRACE(node_count);
    const Plan plan = plan_job(node_count, 2'187'699'476, 39'730'068'153, GetParam());
    EXPECT_THAT(plan.partition_count,
                testing::AllOf(testing::Ge(kCommunityCount), testing::Le(node_count / 3)));
    EXPECT_EQ(plan.strategy, STRATEGY_JOIN);
    EXPECT_EQ(plan.slots.worker_count, 4);
    EXPECT_GE(plan.slots.share_bytes, get_preferred_search_memory_bytes(kCommunityCount));
    EXPECT_GE(plan.range_count, 100);
    EXPECT_LE(plan.range_count * kCommunityCount, 50'000)
        << "tasks, of which each takes the coordinator 0.4 ms";
  }
}

TEST_P(NightlyPlanTest, ATenthOfItGetsThreeReplicasToo) {
  const Plan plan = plan_job(128, 218'769'738, 3'902'980'595, GetParam());
  EXPECT_EQ(plan.partition_count, 42);
  EXPECT_EQ(plan.strategy, STRATEGY_JOIN);
}

}  // namespace
}  // namespace roundtrip
