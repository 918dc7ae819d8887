// The coordinator when nodes have received SIGTERM.
#include <gmock/gmock.h>

#include "cluster/inventory_group.h"
#include "unit/cluster/loss_fixture.h"

namespace roundtrip {
namespace {

class DrainTest : public LossFixture {
 protected:
  // Returns the time until all of them have exited.
  double drain_nodes(const std::set<std::string>& addresses) {
    const double start_time = cluster.get_time_seconds();
    for (const std::string& address : addresses) cluster.get_node(address).is_draining = true;
    const auto has_exited = [this](const std::string& address) { return cluster.get_node(address).is_dead; };
    EXPECT_TRUE(cluster.run_until([&] { return std::ranges::all_of(addresses, has_exited); },
                                  kDefaultDrainTimeout.count()));
    return cluster.get_time_seconds() - start_time;
  }

  std::set<std::string> list_addresses(size_t first_index, size_t count) {
    auto addresses =
        cluster.get_nodes() | std::views::keys | std::views::drop(first_index) | std::views::take(count);
    std::set<std::string> selected;
    for (const std::string& address : addresses) selected.insert(address);
    return selected;
  }

  void expect_copies_after_drain(const std::set<std::string>& addresses, size_t copy_count) {
    cluster.run_for(10);
    const auto earlier_copies = list_copies(cluster);
    drain_nodes(addresses);
    auto copies = list_copies(cluster);
    for (const auto& [id, holders] : earlier_copies) EXPECT_GE(copies[id].size(), copy_count) << id;
  }
};

TEST_F(DrainTest, LeavesTwoCopiesOfEveryBlob) {
  reach_phase(PHASE_DONE);
  for (auto& [address, node] : cluster.get_nodes()) node.copy_delay_seconds = 0.1;
  expect_copies_after_drain(list_addresses(0, 4), 2);
}

TEST_F(DrainTest, CoversArchivedJobsThatAreNotLoaded) {
  reach_phase(PHASE_DONE);
  JobClient later(cluster, "later");
  later.call_action(ACTION_SUBMIT);
  later.expect_exact_completion();
  cluster.run_for(200);
  ASSERT_THAT(job.fetch_status().partitions(), testing::IsEmpty());
  later.call_action(ACTION_DELETE);
  expect_copies_after_drain(list_addresses(0, 4), 2);
}

TEST_F(DrainTest, LeavesOneCopyIfOneNodeStays) {
  job.spec.set_range_count(8);
  reach_phase(PHASE_DONE);
  expect_copies_after_drain(list_addresses(1, 7), 1);
}

TEST_F(DrainTest, EndsAtOnceIfNoNodeStays) {
  reach_phase(PHASE_DONE);
  EXPECT_LT(drain_nodes(list_addresses(0, 8)), 1);
}

TEST_F(DrainTest, DoesNotCountOnAHolderThatHasFailedUnnoticed) {
  reach_phase(PHASE_DONE);
  SimulatedNode& new_node = cluster.add_node("machine-0");
  cluster.run_for(10);
  // The new node has the third copy of one blob, and nothing else.
  const auto [id, holders] = *list_copies(cluster).begin();
  new_node.blobs[id];
  // A fourth copy would be surplus, and might be removed before the drain.
  cluster.get_node(*holders.begin()).blobs.erase(id);
  cluster.run_for(1);
  ASSERT_TRUE(new_node.blobs.contains(id));
  for (const std::string& address : holders) cluster.get_node(address).is_silent = true;
  drain_nodes({new_node.info.address()});
  EXPECT_GE(list_copies(cluster)[id].size(), 2);
}

TEST_F(DrainTest, ContinuesUnderANewCoordinator) {
  reach_phase(PHASE_DONE);
  for (auto& [address, node] : cluster.get_nodes()) node.copy_delay_seconds = 0.1;
  const std::set<std::string> addresses = list_addresses(0, 4);
  for (const std::string& address : addresses) cluster.get_node(address).is_draining = true;
  cluster.run_for(0.5);
  cluster.replace_coordinator();
  drain_nodes(addresses);
  job.expect_exact_results();
}

TEST_F(DrainTest, CopiesTheBlobsWithoutAStayingCopyFirst) {
  job.spec.set_range_count(256);
  reach_phase(PHASE_DONE);
  cluster.run_for(10);
  const std::set<std::string> addresses = list_addresses(0, 6);
  std::set<std::string> endangered_ids;
  for (const auto& [id, holders] : list_copies(cluster)) {
    if (std::ranges::includes(addresses, holders)) endangered_ids.insert(id);
  }
  ASSERT_GT(endangered_ids.size(), 32);
  // The two nodes that stay need half of the timeout for these blobs, with two copies at a time on each.
  const double timeout_seconds = kDefaultDrainTimeout.count();
  for (auto& [address, node] : cluster.get_nodes()) {
    node.copy_delay_seconds = 2 * timeout_seconds / static_cast<double>(endangered_ids.size());
    node.is_draining = addresses.contains(address);
  }
  cluster.run_for(timeout_seconds);
  for (const auto& [id, holders] : list_copies(cluster)) {
    if (!std::ranges::includes(addresses, holders)) endangered_ids.erase(id);
  }
  EXPECT_EQ(endangered_ids.size(), 0);
}

TEST_F(DrainTest, FirstCopiesUseEveryNodeThatStays) {
  job.spec.set_range_count(256);
  reach_phase(PHASE_DONE);
  cluster.run_for(10);
  std::map<std::set<std::string>, std::set<std::string>> ids_by_holders;
  for (const auto& [id, holders] : list_copies(cluster)) ids_by_holders[holders].insert(id);
  const auto& [addresses, ids] =
      *std::ranges::max_element(ids_by_holders, {}, [](const auto& entry) { return entry.second.size(); });
  ASSERT_GT(ids.size(), 32);
  // With two copies at a time on each, three of the five nodes that stay would need the whole timeout.
  const double timeout_seconds = kDefaultDrainTimeout.count();
  for (auto& [address, node] : cluster.get_nodes()) {
    node.copy_delay_seconds = 6 * timeout_seconds / static_cast<double>(ids.size());
    node.is_draining = addresses.contains(address);
  }
  cluster.run_for(timeout_seconds);
  for (const std::string& address : addresses) cluster.get_node(address).is_dead = true;
  const auto copies = list_copies(cluster);
  EXPECT_EQ(std::ranges::count_if(ids, [&](const std::string& id) { return !copies.contains(id); }), 0);
}

class DamagedCopyDrainTest : public DrainTest {
 protected:
  void expect_intact_copies_after_drain() {
    auto& [leaving_address, leaving_node] = *cluster.get_nodes().begin();
    const auto leaving_blobs = leaving_node.blobs;
    ASSERT_FALSE(leaving_blobs.empty());
    for (auto& [address, node] : cluster.get_nodes()) {
      for (const auto& [id, starts] : leaving_blobs) {
        // The loader needs an intact manifest.
        if (address != leaving_address && node.blobs.contains(id) && !is_manifest_id(id))
          node.damaged_ids.insert(id);
      }
    }
    drain_nodes({leaving_address});
    for (const auto& [id, starts] : leaving_blobs) {
      const auto has_intact_copy = [&](const auto& entry) {
        return !entry.second.is_dead && entry.second.blobs.contains(id) &&
               !entry.second.damaged_ids.contains(id);
      };
      ASSERT_GE(std::ranges::count_if(cluster.get_nodes(), has_intact_copy), 2) << id;
    }
  }
};

TEST_F(DamagedCopyDrainTest, HolderOfTheOnlyIntactCopiesStaysUntilTwoOthersAreIntact) {
  reach_phase(PHASE_DONE);
  cluster.run_for(10);
  expect_intact_copies_after_drain();
}

TEST_F(DamagedCopyDrainTest, CoversArchivedJobsThatAreNotLoaded) {
  reach_phase(PHASE_DONE);
  JobClient later(cluster, "later");
  later.call_action(ACTION_SUBMIT);
  later.expect_exact_completion();
  cluster.run_for(200);
  ASSERT_THAT(job.fetch_status().partitions(), testing::IsEmpty());
  expect_intact_copies_after_drain();
}

TEST_F(DrainTest, EachDrainVerifiesTheCopiesAgain) {
  reach_phase(PHASE_DONE);
  const std::string address = cluster.get_nodes().begin()->first;
  for (int round = 0; round < 2; ++round) {
    cluster.run_for(10);
    cluster.sent_commands.clear();
    drain_nodes({address});
    EXPECT_TRUE(std::ranges::any_of(cluster.sent_commands,
                                    [](const auto& sent) { return sent.second.verifies_copy(); }));
    cluster.get_node(address).is_draining = false;
    cluster.restart_node(address);
  }
}

class UncommittedDrainTest : public DrainTest {
 protected:
  static constexpr double kReplyDelaySeconds = 4;

  void set_reply_delays(double seconds) {
    for (auto& [address, node] : cluster.get_nodes()) node.write_reply_delay_seconds = seconds;
  }

  // One node delays its replies. Returns the holders of a new blob of its attempt, which has `name` in its
  // ID.
  std::set<std::string> wait_for_uncommitted_blob(const std::string& name) {
    SimulatedNode& writer = cluster.get_nodes().rbegin()->second;
    writer.write_reply_delay_seconds = kReplyDelaySeconds;
    cluster.sent_commands.clear();
    std::set<std::string> result;
    EXPECT_TRUE(cluster.run_until([&] {
      for (const auto& [address, command] : cluster.sent_commands) {
        if (address != writer.info.address() || !command.has_run_workers()) continue;
        for (const auto& [id, holders] : list_copies(cluster)) {
          if (id.find(command.run_workers().attempt_id() + "/" + name) != std::string::npos &&
              !holders.contains(address))
            result = holders;
        }
      }
      return !result.empty();
    }));
    // No second attempt may finish first.
    set_reply_delays(kReplyDelaySeconds);
    return result;
  }

  // A recomputation would stall the job, at once or after the dead timeout.
  void expect_completion_without_loss() {
    cluster.run_for(kReplyDelaySeconds);
    set_reply_delays(0);
    EXPECT_TRUE(job.wait_until([](const JobStatus& status) {
      EXPECT_THAT(status.reason(), testing::Not(testing::HasSubstr("blob")));
      return status.state() == JOB_COMPLETE || testing::Test::HasFailure();
    }));
    job.expect_exact_results();
  }
};

TEST_F(UncommittedDrainTest, SccPhaseCommitsNoBlobWhoseHoldersHaveExited) {
  reach_phase(PHASE_INGEST);
  ASSERT_LT(drain_nodes(wait_for_uncommitted_blob("table")), kReplyDelaySeconds);
  expect_completion_without_loss();
  EXPECT_EQ(job.fetch_status().phase_costs(PHASE_INGEST).attempt_count(), 1);
}

TEST_F(UncommittedDrainTest, SccPhaseCommitsNoBlobWhoseHoldersHaveNewDisks) {
  reach_phase(PHASE_INGEST);
  const std::set<std::string> holders = wait_for_uncommitted_blob("table");
  ASSERT_LT(drain_nodes(holders), kReplyDelaySeconds - 1);
  for (const std::string& address : holders) cluster.restart_node(address, /*is_wiped=*/true);
  expect_completion_without_loss();
}

TEST_F(UncommittedDrainTest, DfsCommitsNoSegmentWhoseHoldersHaveExited) {
  job.spec.set_strategy(STRATEGY_DFS);
  job.spec.set_partition_count(2);
  cluster.get_nodes().rbegin()->second.is_disk_full = true;
  reach_phase(PHASE_SEARCH);
  ASSERT_LT(drain_nodes(wait_for_uncommitted_blob("segment")), kReplyDelaySeconds);
  expect_completion_without_loss();
}

TEST_F(UncommittedDrainTest, JoinCommitsNoSegmentWhoseHoldersHaveExited) {
  job.spec.set_strategy(STRATEGY_JOIN);
  // The writer keeps no copy.
  cluster.get_nodes().rbegin()->second.is_disk_full = true;
  reach_phase(PHASE_SEARCH);
  ASSERT_LT(drain_nodes(wait_for_uncommitted_blob("segment")), kReplyDelaySeconds);
  expect_completion_without_loss();
}

TEST_F(UncommittedDrainTest, ExcludedAccountsAreStoredAgainIfTheirHoldersHaveExited) {
  for (int index = 0; index < 20'000; ++index)
    job.spec.mutable_input()->add_excluded_accounts(fmt::format("account-{}", index));
  // The first writer keeps no copy.
  cluster.is_command_hung = [this, is_first = true](const NodeCommand& command) mutable {
    if (command.has_write_blob() && command.write_blob().name() == "excluded-accounts" &&
        std::exchange(is_first, false)) {
      SimulatedNode& writer = cluster.get_node(cluster.sent_commands.back().first);
      writer.is_disk_full = true;
      writer.write_reply_delay_seconds = kReplyDelaySeconds;
    }
    return false;
  };
  job.call_action(ACTION_SUBMIT);
  std::set<std::string> holders;
  ASSERT_TRUE(cluster.run_until([&] {
    for (const auto& [id, nodes] : list_copies(cluster)) {
      if (id.ends_with("excluded-accounts")) holders = nodes;
    }
    return !holders.empty();
  }));
  set_reply_delays(0);
  ASSERT_LT(drain_nodes(holders), kReplyDelaySeconds - 1);
  for (const std::string& address : holders) cluster.restart_node(address, /*is_wiped=*/true);
  job.expect_exact_completion();
}

TEST_F(DrainTest, AJobRecomputesNothingWhileEveryNodeIsReplaced) {
  job.call_action(ACTION_SUBMIT);
  for (size_t first_index = 0; first_index < 8; first_index += 2) {
    cluster.run_for(3);
    cluster.add_node("machine-0");
    cluster.add_node("machine-0");
    const std::set<std::string> addresses = list_addresses(first_index, 2);
    for (const std::string& address : addresses) cluster.get_node(address).is_draining = true;
    cluster.run_for(0.2);
    cluster.sent_commands.clear();
    drain_nodes(addresses);
    for (const auto& [address, command] : cluster.sent_commands)
      EXPECT_FALSE(addresses.contains(address) && (command.has_run_workers() || command.has_run_task()));
  }
  EXPECT_FALSE(job.wait_until(
      [](const JobStatus& status) { return status.reason().find("again") != std::string::npos; }, 120));
  job.expect_exact_completion();
}

}  // namespace
}  // namespace roundtrip
