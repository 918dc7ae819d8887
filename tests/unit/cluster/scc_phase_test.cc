#include <gtest/gtest.h>

#include <algorithm>
#include <iterator>

#include "unit/cluster/job_client.h"

namespace roundtrip {
namespace {

// Restarts the first `node_count` nodes in turn, more often than an attempt can complete.
void restart_nodes_during_scc(SimulatedCluster& cluster, JobClient& job, int node_count, int restart_count) {
  for (int i = 0; i < restart_count && job.fetch_status().phase() == PHASE_SCC; ++i) {
    cluster.restart_node(std::next(cluster.get_nodes().begin(), i % node_count)->first);
    cluster.run_for(kSimulatedPhaseSeconds / 2);
  }
}

TEST(SccPhaseTest, EndsWhileWorkersRestartInTurn) {
  SimulatedCluster cluster(8);
  JobClient job(cluster);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(PHASE_SCC));
  restart_nodes_during_scc(cluster, job, 4, 20);
  EXPECT_GT(job.fetch_status().phase(), PHASE_SCC);
  job.expect_exact_completion();
}

TEST(SccPhaseTest, UsesRestartedNodesAgainIfTheOthersLackMemory) {
  SimulatedCluster cluster(8);
  JobClient job(cluster);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(PHASE_SCC));
  restart_nodes_during_scc(cluster, job, 2, 2);
  cluster.fits_memory = [&](JobPhase phase, uint32_t) {
    const auto last = std::find_if(cluster.sent_commands.rbegin(), cluster.sent_commands.rend(),
                                   [](const auto& sent) { return sent.second.has_run_workers(); });
    return phase != PHASE_SCC || std::ranges::count(last->second.run_workers().worker_addresses(),
                                                    cluster.get_nodes().begin()->first) > 0;
  };
  job.expect_exact_completion();
}

}  // namespace
}  // namespace roundtrip
