// The cluster shrinks during a search until it lacks the memory for one dfs worker per partition.
#include <gmock/gmock.h>

#include "unit/cluster/job_client.h"
#include "unit/cluster/node_resources.h"

namespace roundtrip {
namespace {

constexpr size_t kNodeCount = 5;
constexpr size_t kRemainingNodeCount = 2;

// The parameter is follows_communities, with which join has strided tasks that dfs cannot run.
class StrategyFallbackTest : public testing::TestWithParam<bool> {
 protected:
  StrategyFallbackTest() {
    set_node_resources(cluster, {768}, /*thread_count=*/8);
    cluster.follows_communities = GetParam();
    job.spec.set_strategy(STRATEGY_AUTO);
    job.spec.set_partition_count(64);
    // The planner's estimate exceeds its minimum for dfs.
    job.spec.set_max_length(13);
  }

  void set_slowdown(double slowdown) {
    for (auto& [address, node] : cluster.get_nodes()) node.slowdown = slowdown;
  }

  // Finishes some ranges, and slows the others so that they outlast the removal of the nodes.
  void start_dfs_search() {
    job.call_action(ACTION_SUBMIT);
    ASSERT_TRUE(job.wait_for_phase(PHASE_SEARCH));
    ASSERT_EQ(fetch_strategy(), STRATEGY_DFS) << job.fetch_status().strategy_choice().reason();
    set_slowdown(1000);
  }

  SearchStrategy fetch_strategy() {
    const JobStatus status = job.fetch_status();
    return status.has_strategy_choice() ? status.strategy_choice().strategy() : status.spec().strategy();
  }

  // The copies of each node are restored before the next is removed.
  void remove_nodes(const std::function<void(SimulatedNode&)>& remove_node) {
    for (size_t index = kRemainingNodeCount; index < kNodeCount; ++index) {
      if (index + 1 == kNodeCount) set_slowdown(10);
      remove_node(get_node_at(cluster, index));
      cluster.run_for(index + 1 == kNodeCount ? 2 : 20);
    }
  }

  void kill_nodes() {
    remove_nodes([](SimulatedNode& node) { node.is_dead = true; });
  }

  void decommission_nodes() {
    remove_nodes([this](const SimulatedNode& node) {
      ClientRequest request;
      request.set_action(ACTION_DECOMMISSION);
      request.set_node(node.info.address());
      cluster.call_coordinator(request);
    });
  }

  void expect_join_completion_after_failover() {
    ASSERT_TRUE(cluster.run_until([this] { return fetch_strategy() == STRATEGY_JOIN; }, 30))
        << job.fetch_status().reason();
    cluster.run_for(1);
    ASSERT_EQ(job.fetch_status().state(), JOB_RUNNING);
    cluster.replace_coordinator();
    EXPECT_EQ(fetch_strategy(), STRATEGY_JOIN);
    job.expect_exact_completion();
  }

  void expect_dfs_completion_after_restart() {
    ASSERT_TRUE(job.wait_for_state(JOB_STALLED));
    cluster.run_for(5);
    EXPECT_THAT(job.fetch_status().reason(), testing::HasSubstr("no usable node has room"));
    for (size_t index = kRemainingNodeCount; index < kNodeCount; ++index)
      cluster.restart_node(get_node_at(cluster, index).info.address());
    job.expect_exact_completion();
    EXPECT_EQ(fetch_strategy(), STRATEGY_DFS);
  }

  SimulatedCluster cluster{kNodeCount};
  JobClient job{cluster};
};

TEST_P(StrategyFallbackTest, ContinuesWithJoinWhileNodesStayDown) {
  ASSERT_NO_FATAL_FAILURE(start_dfs_search());
  kill_nodes();
  expect_join_completion_after_failover();
}

TEST_P(StrategyFallbackTest, ContinuesWithJoinAfterDecommission) {
  ASSERT_NO_FATAL_FAILURE(start_dfs_search());
  decommission_nodes();
  expect_join_completion_after_failover();
}

TEST_P(StrategyFallbackTest, RepeatsAFallbackThatTheMetadataLacks) {
  ASSERT_NO_FATAL_FAILURE(start_dfs_search());
  kill_nodes();
  set_slowdown(1000);
  const auto snapshot = cluster.take_metadata_snapshot();
  ASSERT_EQ(fetch_strategy(), STRATEGY_DFS);
  ASSERT_TRUE(cluster.run_until([this] { return fetch_strategy() == STRATEGY_JOIN; }, 30));
  cluster.run_for(1);
  cluster.restore_metadata(snapshot);
  set_slowdown(10);
  expect_join_completion_after_failover();
}

TEST_P(StrategyFallbackTest, KeepsDfsDuringAShortOutage) {
  ASSERT_NO_FATAL_FAILURE(start_dfs_search());
  kill_nodes();
  expect_dfs_completion_after_restart();
}

TEST_P(StrategyFallbackTest, KeepsDfsIfTheSpecificationNamesIt) {
  job.spec.set_strategy(STRATEGY_DFS);
  ASSERT_NO_FATAL_FAILURE(start_dfs_search());
  kill_nodes();
  cluster.run_for(30);
  expect_dfs_completion_after_restart();
}

INSTANTIATE_TEST_SUITE_P(Communities, StrategyFallbackTest, testing::Bool());

}  // namespace
}  // namespace roundtrip
