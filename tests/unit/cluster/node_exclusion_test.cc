// Slow and restarting nodes get no work only as long as the job can run without them.
#include <gmock/gmock.h>

#include "unit/cluster/job_client.h"
#include "unit/cluster/node_resources.h"

namespace roundtrip {
namespace {

constexpr double kThrottledSlowdown = 10;

// Returns the simulated time until the job is complete, and expects no stall meanwhile.
double measure_completion_seconds(SimulatedCluster& cluster, JobClient& job) {
  const double start_time = cluster.get_time_seconds();
  job.wait_until([](const JobStatus& status) { return status.state() != JOB_RUNNING; }, 1000);
  EXPECT_EQ(job.fetch_status().state(), JOB_COMPLETE) << job.fetch_status().reason();
  job.expect_exact_results();
  return cluster.get_time_seconds() - start_time;
}

// Submits the job, and slows `node` down until the coordinator has excluded it for the whole job.
void submit_with_throttled_node(SimulatedCluster& cluster, JobClient& job, SimulatedNode& node) {
  node.slowdown = 3;
  node.cpu_share = 0.3;
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(cluster.run_until([&] {
    const ClusterStatus status = job.call_action(ACTION_GET_CLUSTER).cluster();
    return std::ranges::any_of(status.nodes(), [](const auto& entry) {
      return entry.warning().find("CPU time") != std::string::npos;
    });
  }));
  node.slowdown = 1;
}

TEST(NodeExclusionTest, OnlyNodeOfAFailureDomainStoresCopies) {
  SimulatedCluster cluster(8);
  for (const size_t index : {0, 1}) get_node_at(cluster, index).info.set_machine("rack");
  set_node_resources(cluster, {512});
  JobClient job(cluster);
  submit_with_throttled_node(cluster, job, get_node_at(cluster, 0));
  get_node_at(cluster, 1).is_dead = true;
  EXPECT_LT(measure_completion_seconds(cluster, job), 30);
}

TEST(NodeExclusionTest, NodeWithTheOnlyFreeSpaceStoresCopies) {
  SimulatedCluster cluster(8);
  JobClient job(cluster);
  submit_with_throttled_node(cluster, job, get_node_at(cluster, 0));
  for (size_t index = 2; index < 8; ++index) get_node_at(cluster, index).is_disk_full = true;
  EXPECT_TRUE(job.wait_for_state(JOB_COMPLETE, 29));
}

TEST(NodeExclusionTest, NodeHoldsAPartitionThatFitsNowhereElse) {
  for (const SearchStrategy strategy : {STRATEGY_DFS, STRATEGY_JOIN}) {
    SimulatedCluster cluster(8);
    cluster.graph_bytes = 2400 * kMebibyte;
    JobClient job(cluster);
    job.spec.set_strategy(strategy);
    job.spec.set_partition_count(8);
    submit_with_throttled_node(cluster, job, get_node_at(cluster, 0));
    measure_completion_seconds(cluster, job);
  }
}

TEST(NodeExclusionTest, ThrottledNodeWithTheOnlyReplicaKeepsItsCells) {
  SimulatedCluster cluster(4);
  cluster.graph_bytes = 1200 * kMebibyte;
  JobClient job(cluster);
  job.spec.set_strategy(STRATEGY_DFS);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_until([](const JobStatus& status) { return status.committed_cycle_count() > 0; }));
  get_node_at(cluster, 3).slowdown = kThrottledSlowdown;
  EXPECT_LT(measure_completion_seconds(cluster, job),
            1.2 * kThrottledSlowdown * kSimulatedVertexCount * kSimulatedSecondsPerStart);
}

class FailingNodeTest : public testing::TestWithParam<JobPhase> {
 protected:
  void start_phase() {
    set_node_resources(cluster, {16'384}, /*thread_count=*/32);
    cluster.input_bytes = uint64_t{20} << 30;
    job.call_action(ACTION_SUBMIT);
    ASSERT_TRUE(job.wait_until([](const JobStatus& status) { return status.phase() == GetParam(); }));
  }

  SimulatedCluster cluster{4};
  JobClient job{cluster};
};

TEST_P(FailingNodeTest, ConcurrentFailuresOfOneNodeDoNotFailTheJob) {
  start_phase();
  SimulatedNode& failing_node = get_node_at(cluster, 0);
  failing_node.worker_error_code = ErrorCode::kCorrupt;
  // Its failures arrive before the results of the other nodes.
  failing_node.slowdown = 0.1;
  job.expect_exact_completion();
}

TEST_P(FailingNodeTest, RepeatedFailuresOfEveryNodeFailTheJob) {
  start_phase();
  for (auto& [address, node] : cluster.get_nodes()) node.worker_error_code = ErrorCode::kCorrupt;
  EXPECT_TRUE(job.wait_for_state(JOB_FAILED, 200));
}

INSTANTIATE_TEST_SUITE_P(Phases, FailingNodeTest, testing::Values(PHASE_INGEST, PHASE_SEARCH));

// Its attempts take longer than the time between two restarts.
class RestartingWorkerTest : public testing::Test {
 protected:
  void start_search() {
    job.spec.set_strategy(STRATEGY_DFS);
    job.spec.set_partition_count(5);
    job.call_action(ACTION_SUBMIT);
    ASSERT_TRUE(job.wait_until([](const JobStatus& status) { return status.phase() == PHASE_SEARCH; }));
    cluster.first_start_seconds = 20;
    cluster.first_start_slice_count = 4;
  }

  // Restarts the last two nodes in turn, until `condition` holds.
  bool restart_workers_until(const std::function<bool(const JobStatus&)>& condition) {
    for (size_t index = 0; index < 60; ++index) {
      SimulatedNode& node = get_node_at(cluster, 3 + index % 2);
      node.is_dead = true;
      if (job.wait_until(condition, 2)) return true;
      cluster.restart_node(node.info.address());
      if (job.wait_until(condition, 3)) return true;
    }
    return false;
  }

  SimulatedCluster cluster{5};
  JobClient job{cluster};
};

TEST_F(RestartingWorkerTest, DfsSearchContinuesOnTheOtherNodes) {
  start_search();
  cluster.run_for(1);
  ASSERT_TRUE(restart_workers_until([](const JobStatus& status) { return status.state() == JOB_COMPLETE; }));
  for (auto& [address, node] : cluster.get_nodes()) node.is_dead = false;
  job.expect_exact_results();
}

TEST_F(RestartingWorkerTest, DfsSearchThatNeedsTheWorkersEndsAfterTheRestarts) {
  cluster.graph_bytes = 1500 * kMebibyte;
  start_search();
  const double end_time = cluster.get_time_seconds() + 60;
  restart_workers_until([&](const JobStatus&) { return cluster.get_time_seconds() > end_time; });
  EXPECT_EQ(job.fetch_status().state(), JOB_STALLED);
  for (auto& [address, node] : cluster.get_nodes()) node.is_dead = false;
  job.expect_exact_completion();
}

TEST(RestartingWorkerStallTest, ThreeLostAttemptsInARowShowAsStalled) {
  SimulatedCluster cluster(8);
  cluster.first_start_seconds = 30;
  JobClient job(cluster);
  job.spec.set_strategy(STRATEGY_JOIN);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_until([](const JobStatus& status) { return status.phase() == PHASE_SEARCH; }));
  cluster.run_for(15);
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(job.fetch_status().state(), JOB_RUNNING);
    for (auto& [address, node] : cluster.get_nodes()) {
      if (!node.cpu_seconds_by_attempt.empty()) cluster.restart_node(address);
    }
    cluster.run_for(3);
  }
  EXPECT_EQ(job.fetch_status().state(), JOB_STALLED);
  EXPECT_THAT(job.fetch_status().reason(), testing::HasSubstr("attempts in a row"));
  job.expect_exact_completion();
}

}  // namespace
}  // namespace roundtrip
