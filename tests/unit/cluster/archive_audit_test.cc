// The audits of archived jobs that are not in the coordinator's memory.
#include <gmock/gmock.h>

#include <deque>

#include "unit/cluster/loss_fixture.h"

namespace roundtrip {
namespace {

class ArchiveAuditTest : public LossFixture {
 protected:
  void archive_jobs(size_t job_count) {
    while (jobs.size() <= job_count) {
      JobClient& next = jobs.emplace_back(cluster, fmt::format("night-{}", jobs.size()));
      next.spec.set_range_count(1);
      next.spec.set_partition_count(1);
      next.call_action(ACTION_SUBMIT);
      ASSERT_TRUE(next.wait_for_state(JOB_COMPLETE));
    }
    cluster.run_for(200);
  }

  std::deque<JobClient> jobs;
};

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
