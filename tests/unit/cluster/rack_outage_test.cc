// What the coordinator's detection, retries and reloading add to dfs if ten of 131 nodes lose power.
#include <gtest/gtest.h>

#include "unit/cluster/job_client.h"
#include "unit/cluster/node_resources.h"

namespace roundtrip {
namespace {

constexpr size_t kNodeCount = 131;
constexpr double kOutageSeconds = 25;

double measure_search_seconds(size_t failed_count) {
  SimulatedCluster cluster(kNodeCount);
  set_node_resources(cluster, {4096});
  JobClient job(cluster);
  job.spec.set_strategy(STRATEGY_DFS);
  job.spec.set_partition_count(42);
  job.spec.set_range_count(100);
  job.call_action(ACTION_SUBMIT);
  EXPECT_TRUE(job.wait_until([](const JobStatus& status) { return status.phase() == PHASE_SEARCH; }));
  const double start_time = cluster.get_time_seconds();
  for (auto& [address, node] : cluster.get_nodes()) node.slowdown = 7;
  cluster.run_for(8);
  const auto get_failed_node = [&](size_t index) -> SimulatedNode& {
    return get_node_at(cluster, 5 + 11 * index);
  };
  for (size_t index = 0; index < failed_count; ++index) get_failed_node(index).is_silent = true;
  cluster.run_for(kOutageSeconds);
  EXPECT_EQ(job.fetch_status().state(), JOB_RUNNING);
  for (size_t index = 0; index < failed_count; ++index) {
    const double slowdown = get_failed_node(index).slowdown;
    cluster.restart_node(get_failed_node(index).info.address());
    get_failed_node(index).slowdown = slowdown;
  }
  job.expect_exact_completion();
  return cluster.get_time_seconds() - start_time;
}

// The simulated workers do not speed up when fewer cells run, so 4 s of this are the missing sixth cell.
TEST(RackOutageTest, NoProbeOfASilentNodeDelaysTheCells) {
  EXPECT_LT(measure_search_seconds(10) - measure_search_seconds(0), 11.5);
}

}  // namespace
}  // namespace roundtrip
