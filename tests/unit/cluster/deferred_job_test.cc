// Expected failures of a job that lacks memory and has let another pass; see docs/known-issues.md.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "unit/cluster/job_client.h"

namespace roundtrip {
namespace {

using testing::HasSubstr;

constexpr const char* kMissingNode = "node-007:1";

class MemoryDeferralTest : public testing::Test {
 protected:
  // Until `later` has passed `job`, whose SCC phase fits only if `has_enough_memory`.
  void defer_job(int32_t priority) {
    cluster.get_node(kMissingNode).is_dead = true;
    cluster.fits_memory = [this](JobPhase phase, uint32_t) {
      return phase != PHASE_SCC || has_enough_memory;
    };
    job.spec.set_priority(priority);
    job.call_action(ACTION_SUBMIT);
    cluster.run_for(60);
    ASSERT_EQ(job.fetch_status().error_code(), static_cast<uint32_t>(ErrorCode::kOutOfMemory));
    later.call_action(ACTION_SUBMIT);
    ASSERT_TRUE(job.wait_until(
        [](const JobStatus& status) { return status.reason().ends_with("other jobs run meanwhile"); }));
    has_enough_memory = true;
  }

  void defer_job_behind_a_missing_file(int32_t priority) {
    later.spec.mutable_input()->set_expect_files(2);
    ASSERT_NO_FATAL_FAILURE(defer_job(priority));
    ASSERT_TRUE(later.wait_for_state(JOB_STALLED));
    ASSERT_THAT(later.fetch_status().reason(), HasSubstr("file"));
  }

  bool has_enough_memory = false;
  SimulatedCluster cluster{8};
  JobClient job{cluster};
  JobClient later{cluster, "later"};
};

TEST_F(MemoryDeferralTest, KnownIssueJobWaitsForAStalledJobOfEqualPriority) {
  ASSERT_NO_FATAL_FAILURE(defer_job_behind_a_missing_file(/*priority=*/0));
  cluster.restart_node(kMissingNode);
  const bool is_complete = job.wait_for_state(JOB_COMPLETE);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_complete), "is_complete");
  later.call_action(ACTION_CANCEL);
  job.expect_exact_completion();
}

TEST_F(MemoryDeferralTest, KnownIssueJobWaitsAfterOtherNodesRestartWithMoreMemory) {
  ASSERT_NO_FATAL_FAILURE(defer_job_behind_a_missing_file(/*priority=*/1));
  for (auto& [address, node] : cluster.get_nodes()) {
    if (node.is_dead) continue;
    cluster.restart_node(address);
    node.info.set_memory_bytes(4 * node.info.memory_bytes());
  }
  const bool is_complete = job.wait_for_state(JOB_COMPLETE);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_complete), "is_complete");
  later.call_action(ACTION_CANCEL);
  job.expect_exact_completion();
}

TEST_F(MemoryDeferralTest, KnownIssueEachReturnOfANodeSuspendsTheRunningJob) {
  constexpr int kReturnCount = 5;
  // The search of `later` outlasts the test.
  cluster.first_start_seconds = 1e6;
  ASSERT_NO_FATAL_FAILURE(defer_job(/*priority=*/1));
  ASSERT_TRUE(later.wait_for_phase(PHASE_SEARCH));
  has_enough_memory = false;
  int suspension_count = 0;
  for (int index = 0; index < kReturnCount; ++index) {
    cluster.restart_node(kMissingNode);
    suspension_count += later.wait_for_state(JOB_QUEUED, /*timeout_seconds=*/3);
    cluster.get_node(kMissingNode).is_dead = true;
    ASSERT_TRUE(later.wait_for_state(JOB_RUNNING));
    cluster.run_for(5);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(suspension_count, kReturnCount), "suspension_count");
}

}  // namespace
}  // namespace roundtrip
