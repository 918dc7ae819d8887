// Jobs whose shards do not fit the workers' memory.
#include <gmock/gmock.h>

#include "unit/cluster/job_client.h"

namespace roundtrip {
namespace {

using testing::HasSubstr;

constexpr int kNodeCount = 6;

// The parameter is the program that fits only with one worker on every node.
class ReshardingTest : public testing::TestWithParam<WorkerRequest::ProgramCase> {
 protected:
  ReshardingTest() {
    cluster.fits_memory = [](const RunWorkersCommand& command, const WorkerRequest& request) {
      return request.program_case() != GetParam() || command.worker_addresses_size() == kNodeCount;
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

TEST_P(ReshardingTest, MoreThreadsDoNotFailTheJob) {
  set_thread_count(3);
  job.call_action(ACTION_SUBMIT);
  job.expect_exact_completion();
  cluster.replace_coordinator();
  EXPECT_EQ(job.fetch_results().component_table_size(), kNodeCount);
}

TEST_P(ReshardingTest, JobThatFitsNoShardCountFailsWithASufficientMemory) {
  set_thread_count(3);
  cluster.fits_memory = [](const RunWorkersCommand&, const WorkerRequest& request) {
    return request.program_case() != GetParam();
  };
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_state(JOB_FAILED));
  EXPECT_THAT(job.fetch_status().reason(),
              testing::ContainsRegex("--node-memory [0-9]+MiB is enough on 6 nodes"));
}

INSTANTIATE_TEST_SUITE_P(Phases, ReshardingTest,
                         testing::Values(WorkerRequest::kIngest, WorkerRequest::kScc,
                                         WorkerRequest::kPartition));

}  // namespace
}  // namespace roundtrip
