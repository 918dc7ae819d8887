// A node goes down in the partition phase of a job whose first plan underestimates the partitions.
#include <gmock/gmock.h>

#include "unit/cluster/job_client.h"
#include "unit/cluster/node_resources.h"

namespace roundtrip {
namespace {

constexpr size_t kNodeCount = 6;
// Each node has 424 MiB of work memory.
constexpr uint64_t kFiveNodeGraphBytes = 1800 * kMebibyte;
constexpr uint64_t kSixNodeGraphBytes = 2300 * kMebibyte;

// The parameter is whether the coordinator fails over when the node goes down, and before it returns.
class OversizedPartitionsTest : public testing::TestWithParam<bool> {
 protected:
  OversizedPartitionsTest() { job.spec.set_partition_count(0); }

  static uint32_t get_run_count(const JobStatus& status) {
    return status.phase_costs_size() > PHASE_PARTITION ? status.phase_costs(PHASE_PARTITION).attempt_count()
                                                       : 0;
  }

  void submit_and_kill_node(uint32_t run_number = 1) {
    job.call_action(ACTION_SUBMIT);
    ASSERT_TRUE(job.wait_until([&](const JobStatus& status) { return get_run_count(status) == run_number; }));
    ASSERT_EQ(job.fetch_status().phase(), PHASE_PARTITION);
    node.is_dead = true;
    cluster.run_for(0.5);
    if (GetParam()) cluster.replace_coordinator();
  }

  void expect_stall_and_restart_node() {
    cluster.run_for(60);
    const JobStatus status = job.fetch_status();
    EXPECT_EQ(status.state(), JOB_STALLED);
    EXPECT_THAT(status.missing_nodes(), testing::ElementsAre(node.info.address()));
    if (GetParam()) cluster.replace_coordinator();
    cluster.restart_node(node.info.address());
  }

  SimulatedCluster cluster{kNodeCount};
  JobClient job{cluster};
  SimulatedNode& node = get_node_at(cluster, 3);
};

TEST_P(OversizedPartitionsTest, PlansAgainWhileTheNodeStaysDown) {
  cluster.graph_bytes = kFiveNodeGraphBytes;
  submit_and_kill_node();
  job.expect_exact_completion();
}

TEST_P(OversizedPartitionsTest, PlansAgainWhenTheNodeReturns) {
  cluster.graph_bytes = kSixNodeGraphBytes;
  submit_and_kill_node();
  expect_stall_and_restart_node();
  job.expect_exact_completion();
}

TEST_P(OversizedPartitionsTest, PlansForFewerNodesIfTheSizesWereExact) {
  cluster.graph_bytes = kFiveNodeGraphBytes;
  submit_and_kill_node(/*run_number=*/2);
  job.expect_exact_completion();
}

TEST_P(OversizedPartitionsTest, KeepsPartitionsThatFitOnceTheNodeReturns) {
  job.spec.set_partition_count(2 * kNodeCount);
  cluster.graph_bytes = kSixNodeGraphBytes;
  submit_and_kill_node();
  expect_stall_and_restart_node();
  job.expect_exact_completion();
  EXPECT_EQ(get_run_count(job.fetch_status()), 1);
}

// Six partitions fit, but the planner refuses them with the skew that it has measured on five.
TEST_P(OversizedPartitionsTest, SizesFromFewerNodesDoNotFailTheJob) {
  job.spec.set_strategy(STRATEGY_DFS);
  cluster.graph_bytes = 1424 * kMebibyte;
  cluster.hub_bytes = 160 * kMebibyte;
  submit_and_kill_node();
  expect_stall_and_restart_node();
  job.expect_exact_completion();
}

TEST_P(OversizedPartitionsTest, FailsBeforeTheCommitIfNoPlanFits) {
  cluster.hub_bytes = 3000 * kMebibyte;
  submit_and_kill_node();
  expect_stall_and_restart_node();
  ASSERT_TRUE(job.wait_for_state(JOB_FAILED));
  const JobStatus status = job.fetch_status();
  EXPECT_EQ(status.phase(), PHASE_PARTITION);
  EXPECT_LE(get_run_count(status), GetParam() ? 3 : 1);
}

INSTANTIATE_TEST_SUITE_P(Failover, OversizedPartitionsTest, testing::Bool());

}  // namespace
}  // namespace roundtrip
