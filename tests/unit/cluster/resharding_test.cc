// Jobs whose shards do not fit the workers' memory.
#include <gmock/gmock.h>

#include "unit/cluster/job_client.h"

namespace roundtrip {
namespace {

using testing::HasSubstr;

constexpr int kNodeCount = 6;

// The parameter is the phase that fits only if it is divided evenly among all nodes.
class ReshardingTest : public testing::TestWithParam<JobPhase> {
 protected:
  ReshardingTest() {
    cluster.input_bytes = 1000;
    cluster.fits_memory = [](JobPhase phase, uint32_t part_count) {
      return phase != GetParam() || part_count % kNodeCount == 0;
    };
  }

  void set_thread_count(uint32_t thread_count) {
    for (auto& [address, node] : cluster.get_nodes()) {
      cluster.restart_node(address);
      node.info.set_thread_count(thread_count);
    }
    cluster.run_for(1);
  }

  SimulatedCluster cluster{kNodeCount};
  JobClient job{cluster};
};

TEST_P(ReshardingTest, OutageDuringIngestDoesNotFailTheJob) {
  cluster.run_for(1);
  auto& [address, node] = *cluster.get_nodes().rbegin();
  node.is_dead = true;
  cluster.run_for(5);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_state(JOB_STALLED));
  JobClient queued_job(cluster, "queued");
  EXPECT_THAT(queued_job.call_action(ACTION_SUBMIT).status().reason(),
              testing::AllOf(HasSubstr("job 'job', which is stalled"), HasSubstr(address)));
  cluster.restart_node(address);
  job.expect_exact_completion();
}

TEST_P(ReshardingTest, LongStallOfTheReshardingDoesNotFailTheJob) {
  set_thread_count(3);
  const auto set_disks_full = [&](bool is_full) {
    for (auto& [address, node] : cluster.get_nodes()) node.is_disk_full = is_full;
  };
  // The disks fill when the first ingest after a refusal runs.
  bool has_refused = false;
  bool has_filled_disks = false;
  cluster.fits_memory = [&, fits_memory = cluster.fits_memory](JobPhase phase, uint32_t part_count) {
    if (has_refused && phase == PHASE_INGEST && !std::exchange(has_filled_disks, true)) set_disks_full(true);
    has_refused |= !fits_memory(phase, part_count);
    return fits_memory(phase, part_count);
  };
  job.call_action(ACTION_SUBMIT);
  cluster.run_for(200);
  ASSERT_TRUE(has_filled_disks);
  EXPECT_EQ(job.fetch_status().state(), JOB_STALLED);
  set_disks_full(false);
  job.expect_exact_completion();
}

TEST_P(ReshardingTest, ReshardingThatStallsWithAllNodesUpFailsTheJob) {
  set_thread_count(3);
  bool has_refused = false;
  cluster.fits_memory = [&, fits_memory = cluster.fits_memory](JobPhase phase, uint32_t part_count) {
    if (has_refused && phase == PHASE_INGEST)
      throw Error(ErrorCode::kUnavailable, "the input file is missing");
    has_refused |= GetParam() != PHASE_INGEST && !fits_memory(phase, part_count);
    return fits_memory(phase, part_count);
  };
  job.call_action(ACTION_SUBMIT);
  // Only a committed ingest is repeated by a recomputation.
  EXPECT_TRUE(job.wait_for_state(GetParam() == PHASE_INGEST ? JOB_COMPLETE : JOB_FAILED));
}

TEST_P(ReshardingTest, MoreThreadsDoNotFailTheJob) {
  set_thread_count(3);
  job.call_action(ACTION_SUBMIT);
  job.expect_exact_completion();
  cluster.replace_coordinator();
  EXPECT_EQ(job.fetch_results().component_table_size() % kNodeCount, 0);
}

TEST_P(ReshardingTest, JobThatFitsNoShardCountFailsWithASufficientMemory) {
  set_thread_count(3);
  cluster.fits_memory = [](JobPhase phase, uint32_t) { return phase != GetParam(); };
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_state(JOB_FAILED));
  EXPECT_THAT(job.fetch_status().reason(),
              testing::ContainsRegex("--node-memory [0-9]+MiB is enough on 6 nodes"));
}

TEST(SccReshardingTest, EvenSharesFailWithoutASecondIngest) {
  SimulatedCluster cluster(kNodeCount);
  JobClient job(cluster);
  cluster.input_bytes = 1'000'000'000;
  std::set<uint32_t> shard_counts;
  cluster.fits_memory = [&](JobPhase phase, uint32_t part_count) {
    if (phase == PHASE_INGEST) shard_counts.insert(part_count);
    return phase != PHASE_SCC;
  };
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_state(JOB_FAILED));
  EXPECT_EQ(shard_counts.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Phases, ReshardingTest, testing::Values(PHASE_INGEST, PHASE_SCC, PHASE_PARTITION));

}  // namespace
}  // namespace roundtrip
