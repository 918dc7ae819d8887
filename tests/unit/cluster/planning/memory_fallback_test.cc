// Jobs that fit the memory only with another plan, while nodes are down or coordinators change.
#include <gmock/gmock.h>

#include <regex>

#include "unit/cluster/job_client.h"
#include "unit/cluster/node_resources.h"

namespace roundtrip {
namespace {

constexpr size_t kNodeCount = 6;

class MemoryFallbackTest : public testing::Test {
 protected:
  void kill_node(size_t index) {
    get_node_at(cluster, index).is_dead = true;
    cluster.run_for(5);
  }

  void require_one_scc_worker_per_node() {
    set_node_resources(cluster, {512}, /*thread_count=*/4);
    cluster.input_bytes = 2'000'000'000;
    cluster.fits_memory = [this](JobPhase phase, uint32_t part_count) {
      const bool fits = phase != PHASE_SCC || part_count <= kNodeCount;
      refusal_count += !fits;
      return fits;
    };
  }

  void require_scc_share(uint64_t share_mebibytes) {
    cluster.fits_memory = [this, share_mebibytes](JobPhase phase, uint32_t) {
      if (phase != PHASE_SCC) return true;
      const auto last = std::find_if(cluster.sent_commands.rbegin(), cluster.sent_commands.rend(),
                                     [](const auto& sent) { return sent.second.has_run_workers(); });
      return last->second.run_workers().worker_share_bytes() >= share_mebibytes * kMebibyte;
    };
  }

  SimulatedCluster cluster{kNodeCount};
  JobClient job{cluster};
  size_t refusal_count = 0;
};

class FallbackWithDownNodeTest : public MemoryFallbackTest, public testing::WithParamInterface<JobPhase> {};

TEST_P(FallbackWithDownNodeTest, ReshardsAlthoughTheNodeHasNeverReported) {
  cluster.input_bytes = 1000;
  cluster.fits_memory = [](JobPhase phase, uint32_t part_count) {
    return phase != GetParam() || part_count >= kNodeCount - 1;
  };
  kill_node(kNodeCount - 1);
  cluster.replace_coordinator();
  job.call_action(ACTION_SUBMIT);
  job.expect_exact_completion();
}

TEST_P(FallbackWithDownNodeTest, WaitsForTheNodeBeforeTheJobFails) {
  cluster.fits_memory = [](JobPhase phase, uint32_t) { return phase != GetParam(); };
  kill_node(0);
  job.call_action(ACTION_SUBMIT);
  cluster.run_for(120);
  const size_t attempt_count = job.fetch_status().phase_costs(GetParam()).attempt_count();
  cluster.run_for(120);
  const JobStatus status = job.fetch_status();
  EXPECT_EQ(status.state(), JOB_STALLED);
  EXPECT_EQ(status.error_code(), static_cast<uint32_t>(ErrorCode::kOutOfMemory));
  EXPECT_THAT(status.missing_nodes(), testing::ElementsAre(get_node_at(cluster, 0).info.address()));
  EXPECT_EQ(status.phase_costs(GetParam()).attempt_count(), attempt_count);
  get_node_at(cluster, 0).is_dead = false;
  EXPECT_TRUE(job.wait_for_state(JOB_FAILED));
}

INSTANTIATE_TEST_SUITE_P(Phases, FallbackWithDownNodeTest,
                         testing::Values(PHASE_INGEST, PHASE_SCC, PHASE_PARTITION));

TEST_F(MemoryFallbackTest, UsesOneSccWorkerPerNodeWhileANodeIsDown) {
  require_one_scc_worker_per_node();
  kill_node(0);
  job.call_action(ACTION_SUBMIT);
  job.expect_exact_completion();
  EXPECT_GT(refusal_count, 0);
}

TEST_F(MemoryFallbackTest, FallsBackWhileTheMembershipChangesDuringEveryAttempt) {
  require_one_scc_worker_per_node();
  SimulatedNode& node = get_node_at(cluster, 0);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(PHASE_SCC));
  for (int second = 0; second < 60 && job.fetch_status().phase() == PHASE_SCC; ++second) {
    node.disk_fault = fmt::format("fault {}", second);
    cluster.run_for(1);
  }
  EXPECT_GT(job.fetch_status().phase(), PHASE_SCC);
  job.expect_exact_completion();
}

TEST_F(MemoryFallbackTest, OmitsASmallNodeWhileANodeIsDown) {
  set_node_resources(cluster, {128, 1024});
  require_scc_share(200);
  kill_node(1);
  job.call_action(ACTION_SUBMIT);
  job.expect_exact_completion();
}

TEST_F(MemoryFallbackTest, UsesAnOmittedNodeAgainForTheSecondCopies) {
  get_node_at(cluster, 0).info.set_machine("rack");
  get_node_at(cluster, 1).info.set_machine("rack");
  set_node_resources(cluster, {192, 1024});
  require_scc_share(200);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(PHASE_SEARCH));
  kill_node(1);
  job.expect_exact_completion();
}

TEST_F(MemoryFallbackTest, FullDisksStallAJobThatOmitsASmallNode) {
  set_node_resources(cluster, {128, 1024});
  require_scc_share(200);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(PHASE_SCC));
  for (auto& [address, node] : cluster.get_nodes()) node.is_disk_full = true;
  cluster.run_for(60);
  for (int sample = 0; sample < 100; ++sample) {
    ASSERT_EQ(job.fetch_status().error_code(), static_cast<uint32_t>(ErrorCode::kDiskFull));
    cluster.run_for(0.1);
  }
  for (auto& [address, node] : cluster.get_nodes()) node.is_disk_full = false;
  job.expect_exact_completion();
}

TEST_F(MemoryFallbackTest, DoesNotRepeatAReshardingThatCannotReadTheInput) {
  cluster.input_bytes = 1000;
  size_t read_count = 0;
  bool is_input_deleted = false;
  cluster.fits_memory = [&](JobPhase phase, uint32_t) {
    is_input_deleted |= phase == PHASE_SCC;
    if (phase == PHASE_INGEST && is_input_deleted) {
      ++read_count;
      throw Error(ErrorCode::kInvalidInput, "the input is missing");
    }
    return phase != PHASE_SCC || !get_node_at(cluster, 0).is_dead;
  };
  kill_node(0);
  job.call_action(ACTION_SUBMIT);
  cluster.run_for(120);
  ASSERT_GT(std::exchange(read_count, 0), 0);
  kill_node(1);
  cluster.run_for(120);
  EXPECT_EQ(read_count, 0);
  for (const size_t index : {0, 1}) get_node_at(cluster, index).is_dead = false;
  job.expect_exact_completion();
}

TEST_F(MemoryFallbackTest, TheOnlyNodeThatCanReadTheInputStaysInUseAfterRestarts) {
  set_node_resources(cluster, {512, 128});
  cluster.input_node_memory_bytes = 512 * kMebibyte;
  get_node_at(cluster, 0).task_delay_seconds = 5;
  job.call_action(ACTION_SUBMIT);
  for (int restart = 0; restart < 2; ++restart) {
    cluster.run_for(3);
    cluster.restart_node(cluster.get_nodes().begin()->first);
  }
  get_node_at(cluster, 0).task_delay_seconds = 0;
  ASSERT_EQ(job.fetch_status().phase(), PHASE_INGEST);
  job.expect_exact_completion();
}

TEST_F(MemoryFallbackTest, ADecommissionedLargerNodeDoesNotChangeTheRefusalOfAFile) {
  set_node_resources(cluster, {512, 128});
  cluster.input_node_memory_bytes = 512 * kMebibyte;
  ClientRequest request;
  request.set_action(ACTION_DECOMMISSION);
  request.set_node(cluster.get_nodes().begin()->first);
  cluster.call_coordinator(request);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_state(JOB_FAILED));
  EXPECT_THAT(job.fetch_status().reason(), testing::HasSubstr("is enough for this file"));
}

TEST_F(MemoryFallbackTest, GivesASmallerNodeThatJoinsNoTaskThatExceedsItsMemory) {
  set_node_resources(cluster, {128, 4096});
  kill_node(0);
  kill_node(1);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(PHASE_PARTITION));
  get_node_at(cluster, 0).is_dead = false;
  job.expect_exact_completion();
  EXPECT_EQ(job.fetch_status().phase_costs(PHASE_PARTITION).attempt_count(), 1);
}

TEST_F(MemoryFallbackTest, RecomputationAfterAFailoverKeepsTheFallback) {
  require_one_scc_worker_per_node();
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(PHASE_PARTITION));
  ASSERT_GT(std::exchange(refusal_count, 0), 0);
  cluster.replace_coordinator();
  for (auto& [address, node] : cluster.get_nodes())
    std::erase_if(node.blobs, [](const auto& blob) { return blob.first.ends_with("/ids-0"); });
  job.expect_exact_completion();
  EXPECT_EQ(refusal_count, 0);
}

TEST_F(MemoryFallbackTest, RecomputationFindsAFallbackThatTheJobDidNotNeed) {
  require_one_scc_worker_per_node();
  auto fits_memory = std::exchange(cluster.fits_memory, nullptr);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(PHASE_PARTITION));
  cluster.fits_memory = std::move(fits_memory);
  for (auto& [address, node] : cluster.get_nodes())
    std::erase_if(node.blobs, [](const auto& blob) { return blob.first.ends_with("/ids-0"); });
  job.expect_exact_completion();
  EXPECT_GT(refusal_count, 0);
}

TEST_F(MemoryFallbackTest, PlansThePartitionsAgainFromTheMeasuredSizes) {
  job.spec.set_partition_count(0);
  cluster.graph_bytes = 1800 * kMebibyte;
  job.call_action(ACTION_SUBMIT);
  job.expect_exact_completion();
  EXPECT_EQ(job.fetch_status().phase_costs(PHASE_PARTITION).attempt_count(), 2);
}

TEST_F(MemoryFallbackTest, AdvisedMemoryHoldsThePartitionOfAHub) {
  cluster.hub_bytes = 3000 * kMebibyte;
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_state(JOB_FAILED));
  const std::string reason = job.fetch_status().reason();
  std::smatch advice;
  ASSERT_TRUE(std::regex_search(reason, advice, std::regex("--node-memory ([0-9]+)MiB"))) << reason;
  set_node_resources(cluster, {std::stoull(advice[1])});
  job.call_action(ACTION_RESUME);
  ASSERT_TRUE(job.wait_for_state(JOB_COMPLETE)) << job.fetch_status().reason();
  job.expect_exact_results();
}

}  // namespace
}  // namespace roundtrip
