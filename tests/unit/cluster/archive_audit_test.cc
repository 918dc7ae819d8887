// The audits of archived jobs that are not in the coordinator's memory.
#include <gmock/gmock.h>

#include <deque>

#include "unit/cluster/loss_fixture.h"

namespace roundtrip {
namespace {

class ArchiveAuditTest : public LossFixture {
 protected:
  void complete_jobs(size_t job_count) {
    while (jobs.size() < job_count) {
      JobClient& next = jobs.emplace_back(cluster, fmt::format("night-{}", jobs.size()));
      next.spec.set_range_count(1);
      next.spec.set_partition_count(1);
      next.call_action(ACTION_SUBMIT);
      ASSERT_TRUE(next.wait_for_state(JOB_COMPLETE));
    }
  }

  void archive_jobs(size_t job_count) {
    complete_jobs(job_count + 1);
    cluster.run_for(200);
  }

  std::deque<JobClient> jobs;
};

TEST_F(ArchiveAuditTest, ShortDrainBesideARunningJobCopiesEveryArchivedJob) {
  // The rate limit of a running job would admit 8 audits in this time.
  constexpr double kDrainSeconds = 2;
  for (auto& [address, node] : cluster.get_nodes()) node.slowdown = 0.01;
  complete_jobs(12);
  cluster.run_for(5);
  cluster.replace_coordinator();
  cluster.run_for(12);
  ASSERT_THAT(jobs.front().fetch_status().partitions(), testing::IsEmpty());
  const auto earlier_copies = list_copies(cluster);
  cluster.is_command_hung = [](const NodeCommand& command) { return command.has_run_task(); };
  job.call_action(ACTION_SUBMIT);
  cluster.run_for(1);

  auto draining_nodes = cluster.get_nodes() | std::views::values | std::views::drop(3);
  for (SimulatedNode& node : draining_nodes) node.is_draining = true;
  cluster.run_for(kDrainSeconds);
  ASSERT_EQ(job.fetch_status().state(), JOB_RUNNING);
  for (SimulatedNode& node : draining_nodes) node.is_dead = true;
  const auto copies = list_copies(cluster);
  const auto is_lost = [&](const std::string& id) { return !copies.contains(id); };
  EXPECT_EQ(std::ranges::count_if(earlier_copies | std::views::keys, is_lost), 0);
}

TEST_F(ArchiveAuditTest, LossOfAManifestEndsWhenItsCopiesReappear) {
  archive_jobs(1);
  std::map<std::string, decltype(SimulatedNode::blobs)> blobs_by_node;
  for (auto& [address, node] : cluster.get_nodes()) {
    blobs_by_node[address] = std::exchange(node.blobs, {});
    cluster.restart_node(address);
  }
  JobClient& archived = jobs.front();
  ASSERT_TRUE(archived.wait_until([](const JobStatus& status) { return !status.reason().empty(); }));
  EXPECT_THAT(archived.fetch_status().reason(),
              testing::HasSubstr("every copy of its manifest is destroyed"));
  for (auto& [address, node] : cluster.get_nodes()) {
    node.blobs = blobs_by_node[address];
    cluster.restart_node(address);
  }
  cluster.replace_coordinator();
  EXPECT_TRUE(archived.wait_for_intact_result());
  cluster.run_for(200);
  EXPECT_THAT(archived.fetch_status().partitions(), testing::IsEmpty());
}

}  // namespace
}  // namespace roundtrip
