// The local and the crossing phase of the strategy dfs, as the coordinator schedules them.
#include <gmock/gmock.h>

#include "unit/cluster/node_resources.h"
#include "unit/cluster/random_faults.h"

namespace roundtrip {
namespace {

constexpr uint32_t kPartitionCount = 24;

void submit_two_phase_job(SimulatedCluster& cluster, JobClient& job) {
  set_node_resources(cluster, {4096});
  cluster.follows_communities = true;
  cluster.cut_edge_share = 1e-4;  // the simulated vertices have 10,000 edges each
  job.spec.set_strategy(STRATEGY_DFS);
  job.spec.set_partition_count(kPartitionCount);
  job.call_action(ACTION_SUBMIT);
}

size_t count_commands(const SimulatedCluster& cluster, SearchPhase phase) {
  return std::ranges::count_if(cluster.sent_commands, [phase](const auto& sent) {
    const RunWorkersCommand& run = sent.second.run_workers();
    return !run.graph_id().empty() && run.workers(0).search().task().phase() == phase;
  });
}

TEST(TwoPhaseSchedulingTest, RunsTheLocalPhaseOnSingleWorkersAndTheCrossingPhaseInCells) {
  SimulatedCluster cluster(kPartitionCount);
  JobClient job(cluster);
  submit_two_phase_job(cluster, job);
  job.expect_exact_completion();
  EXPECT_EQ(count_commands(cluster, SEARCH_PHASE_ALL), 0);
  for (const auto& [address, command] : cluster.sent_commands) {
    const RunWorkersCommand& run = command.run_workers();
    if (run.graph_id().empty()) continue;
    const bool is_local = run.workers(0).search().task().phase() == SEARCH_PHASE_LOCAL;
    EXPECT_EQ(run.worker_addresses_size(), is_local ? 1 : kPartitionCount);
    EXPECT_EQ(run.workers(0).search().send_paths(), !is_local);
  }
}

TEST(TwoPhaseSchedulingTest, ContinuesTheLocalPhaseWhileAPartitionIsMissing) {
  SimulatedCluster cluster(kPartitionCount);
  JobClient job(cluster);
  submit_two_phase_job(cluster, job);
  ASSERT_TRUE(cluster.run_until([&] { return count_commands(cluster, SEARCH_PHASE_CROSSING) > 0; }, 300));
  cluster.load_delay_seconds = 20;
  const JobStatus status = job.fetch_status();
  for (const std::string& address : status.partitions(0).serving_nodes())
    cluster.get_node(address).is_dead = true;
  cluster.run_for(0.6);
  cluster.sent_commands.clear();
  cluster.run_for(2);
  EXPECT_GT(count_commands(cluster, SEARCH_PHASE_LOCAL), 0);
  EXPECT_EQ(count_commands(cluster, SEARCH_PHASE_CROSSING), 0);
  remove_faults(cluster);
  job.expect_exact_completion();
}

size_t count_cell_commands(const SimulatedCluster& cluster, const std::string& address) {
  return std::ranges::count_if(cluster.sent_commands, [&](const auto& sent) {
    const RunWorkersCommand& run = sent.second.run_workers();
    return sent.first == address && !run.graph_id().empty() && run.workers(0).search().send_paths();
  });
}

TEST(TwoPhaseSchedulingTest, GivesAContendedNodeNeitherAReplicaNorAWorker) {
  SimulatedCluster cluster(kPartitionCount);
  JobClient job(cluster);
  submit_two_phase_job(cluster, job);
  const std::string address = std::next(cluster.get_nodes().begin(), kPartitionCount / 2)->first;
  cluster.get_node(address).stolen_share = 0.3;
  job.expect_exact_completion();
  EXPECT_GT(count_commands(cluster, SEARCH_PHASE_CROSSING), 0);
  EXPECT_EQ(count_cell_commands(cluster, address), 0);
  for (const auto& [node, command] : cluster.sent_commands)
    EXPECT_FALSE(node == address && command.load_partitions().pieces_size() > 0);
}

TEST(TwoPhaseSchedulingTest, MovesCellsOffANodeThatBecomesContended) {
  SimulatedCluster cluster(kPartitionCount);
  JobClient job(cluster);
  job.spec.set_range_count(40);
  submit_two_phase_job(cluster, job);
  ASSERT_TRUE(cluster.run_until([&] { return count_commands(cluster, SEARCH_PHASE_CROSSING) > 0; }, 300));
  for (auto& [name, node] : cluster.get_nodes()) node.slowdown = 20;  // so that the search lasts
  const std::string address = job.fetch_status().partitions(0).serving_nodes(0);
  ASSERT_GT(count_cell_commands(cluster, address), 0);
  cluster.get_node(address).stolen_share = 0.3;
  cluster.run_for(3);
  cluster.sent_commands.clear();
  job.expect_exact_completion();
  EXPECT_GT(count_commands(cluster, SEARCH_PHASE_CROSSING), 0);
  EXPECT_EQ(count_cell_commands(cluster, address), 0);
}

TEST(TwoPhaseSchedulingTest, StaysExactUnderRandomFaults) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::mt19937_64 random(seed);
    SimulatedCluster cluster(4 + 4 * seed, 1 + seed % 3, seed);
    JobClient job(cluster);
    submit_two_phase_job(cluster, job);
    ASSERT_TRUE(cluster.run_until([&] { return count_commands(cluster, SEARCH_PHASE_CROSSING) > 0; }, 300));
    for (int step = 0; step < 20; ++step) {
      inject_random_fault(cluster, random);
      cluster.run_for(0.2);
      job.fetch_status();
    }
    remove_faults(cluster);
    job.expect_exact_completion();
  }
}

}  // namespace
}  // namespace roundtrip
