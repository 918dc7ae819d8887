// Repair with copy commands that hang or are slow, on nodes that stay up.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "unit/cluster/job_client.h"

namespace roundtrip {
namespace {

class OverdueRepairTest : public testing::Test {
 protected:
  OverdueRepairTest() {
    job.spec.set_range_count(60);
    job.call_action(ACTION_SUBMIT);
    job.expect_exact_completion();
    cluster.run_for(5);
    cluster.sent_commands.clear();
    cluster.get_node("node-001:1").is_dead = true;
    cluster.run_for(ReplicationPolicy::kReplacementDelaySeconds - 1);
  }

  bool wait_for_three_copies(int timeout_seconds) {
    const auto has_three_copies = [](const auto& entry) { return entry.second.size() >= 3; };
    for (int second = 0; second < timeout_seconds; ++second) {
      cluster.run_for(1);
      if (std::ranges::all_of(list_copies(cluster), has_three_copies)) return true;
    }
    return false;
  }
  std::multiset<std::string> list_requested_ids(const std::string& target) const {
    std::multiset<std::string> ids;
    for (const auto& [address, command] : cluster.sent_commands) {
      // The command to a holder only confirms its copy.
      if (address == target && command.has_copy_blob() &&
          std::ranges::count(command.copy_blob().replicas(), target) == 0)
        ids.insert(command.copy_blob().id());
    }
    return ids;
  }

  SimulatedCluster cluster{6, 1};
  JobClient job{cluster};
};

TEST_F(OverdueRepairTest, HungCopyIsRepeatedOnAnotherNode) {
  unsigned copy_count = 0;
  cluster.is_command_hung = [&](const NodeCommand& command) {
    return command.has_copy_blob() && ++copy_count == 1;
  };
  EXPECT_TRUE(wait_for_three_copies(60));
}

TEST_F(OverdueRepairTest, TargetWhoseCopiesAllHangGetsFewAndBlocksNoBlob) {
  const auto is_copy = [](const auto& sent) { return sent.second.has_copy_blob(); };
  for (auto& [address, node] : cluster.get_nodes()) node.copy_delay_seconds = 1e6;
  ASSERT_TRUE(cluster.run_until([&] { return std::ranges::any_of(cluster.sent_commands, is_copy); }));
  const std::string target = std::ranges::find_if(cluster.sent_commands, is_copy)->first;
  for (auto& [address, node] : cluster.get_nodes()) node.copy_delay_seconds *= address == target;
  EXPECT_TRUE(wait_for_three_copies(120));
  EXPECT_THAT(list_requested_ids(target).size(), testing::AllOf(testing::Gt(0), testing::Le(8)));
}

TEST_F(OverdueRepairTest, SlowCopiesFinishAndNoTargetGetsOneTwice) {
  for (auto& [address, node] : cluster.get_nodes()) node.copy_delay_seconds = 100;
  EXPECT_TRUE(wait_for_three_copies(20000));
  for (const auto& [address, node] : cluster.get_nodes()) {
    const std::multiset<std::string> ids = list_requested_ids(address);
    EXPECT_EQ(std::ranges::adjacent_find(ids), ids.end()) << address;
  }
}

// Two jobs lose all copies but those on one node, where the files of the first job are unreadable. Returns
// whether the second job has two copies again after 60 s.
bool is_intact_job_repaired(double damaged_read_seconds) {
  SimulatedCluster cluster(3);
  std::set<std::string> job_ids;  // repair proceeds in their order
  for (const char* name : {"a", "b"}) {
    JobClient job(cluster, name);
    job.spec.set_range_count(60);
    job.call_action(ACTION_SUBMIT);
    job.expect_exact_completion();
    job_ids.insert(job.fetch_status().job_id());
  }
  cluster.run_for(5);
  SimulatedNode& holder = cluster.get_node("node-000:1");
  holder.damaged_read_seconds = damaged_read_seconds;
  for (const auto& [id, starts] : holder.blobs) {
    if (id.starts_with(*job_ids.begin() + "/")) holder.damaged_ids.insert(id);
  }
  cluster.restart_node("node-001:1", /*is_wiped=*/true);
  cluster.get_node("node-002:1").is_dead = true;
  cluster.run_for(60);
  return std::ranges::all_of(list_copies(cluster), [&](const auto& entry) {
    return holder.damaged_ids.contains(entry.first) || entry.second.size() == 2;
  });
}

// An expected failure; see docs/known-issues.md.
TEST(HungSourceTest, KnownIssueHungFilesOfOneJobDelayTheRepairOfAnother) {
  ASSERT_TRUE(is_intact_job_repaired(/*damaged_read_seconds=*/0));
  const bool is_repaired = is_intact_job_repaired(/*damaged_read_seconds=*/30);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_repaired), "is_repaired");
}

}  // namespace
}  // namespace roundtrip
