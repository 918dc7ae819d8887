#include "cluster/coordinator/steps/scc_shard_assignment.h"

#include <gmock/gmock.h>

namespace roundtrip {
namespace {

// Checks that the assignment is even and complete, and returns the number of shards that are read remotely.
// Nodes 0 to 7 wrote 16 shards each, with a copy on the next node. Each of `nodes` has two workers.
size_t count_remote_shards(const std::vector<NodeIndex>& nodes) {
  std::vector<std::vector<NodeIndex>> holders;
  for (NodeIndex shard = 0; shard < 128; ++shard) holders.push_back({shard % 8, (shard + 1) % 8});
  std::vector<NodeIndex> worker_nodes = nodes;
  worker_nodes.insert(worker_nodes.end(), nodes.begin(), nodes.end());
  const auto shards_by_worker = assign_shards(holders, worker_nodes);
  std::vector<int> assignment_counts(holders.size());
  size_t remote_count = 0;
  for (size_t worker = 0; worker < worker_nodes.size(); ++worker) {
    EXPECT_LE(shards_by_worker[worker].size() - holders.size() / worker_nodes.size(), 1);
    for (const uint32_t shard : shards_by_worker[worker]) {
      ++assignment_counts[shard];
      remote_count += std::ranges::count(holders[shard], worker_nodes[worker]) == 0;
    }
  }
  EXPECT_THAT(assignment_counts, testing::Each(1));
  return remote_count;
}

TEST(SccShardAssignmentTest, ReadsEveryShardLocallyAfterALoss) {
  EXPECT_EQ(count_remote_shards({0, 1, 2, 3, 4, 5, 6, 7}), 0);
  EXPECT_EQ(count_remote_shards({0, 1, 2, 4, 5, 6, 7}), 0);
}

TEST(SccShardAssignmentTest, GivesANewNodeTheSmallerShare) {
  EXPECT_EQ(count_remote_shards({0, 1, 2, 3, 4, 5, 6, 7, 8}), 14);
  EXPECT_EQ(count_remote_shards({8, 9, 10}), 128);
}

}  // namespace
}  // namespace roundtrip
