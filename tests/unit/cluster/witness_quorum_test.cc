// A restore loses no confirmed completion or deletion, and the loss of a minority of the witnesses stops
// nothing.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>
#include <ranges>

#include "cluster/coordinator/restore/witness_selection.h"
#include "cluster/job_spec.h"
#include "metadata/term_succession.h"
#include "unit/cluster/job_client.h"
#include "unit/support/error_code.h"

namespace roundtrip {
namespace {

using testing::HasSubstr;
using testing::UnorderedElementsAreArray;

constexpr size_t kSeedCount = 3;

class WitnessCluster : public SimulatedCluster {
 public:
  // With a `machine_count` of 0, each node has its own machine.
  explicit WitnessCluster(size_t worker_count, size_t machine_count = 0) : SimulatedCluster(0) {
    for (size_t index = 0; index < kSeedCount + worker_count; ++index) {
      SimulatedNode& node =
          add_node(fmt::format("machine-{}", machine_count == 0 ? index : index % machine_count));
      node.info.set_is_metadata_member(index < kSeedCount);
      if (index >= kSeedCount) workers.push_back(node.info.address());
    }
    run_for(10);
  }

  std::vector<std::string> get_workers(size_t first_index, size_t count) const {
    const auto range = std::span(workers).subspan(first_index, count);
    return {range.begin(), range.end()};
  }
  void kill_nodes(const std::vector<std::string>& addresses) {
    for (const std::string& address : addresses) get_node(address).is_dead = true;
  }
  void start_nodes(const std::vector<std::string>& addresses) {
    for (const std::string& address : addresses) restart_node(address);
    run_for(10);
  }
  void decommission_nodes(const std::vector<std::string>& addresses) {
    ClientRequest request;
    request.set_action(ACTION_DECOMMISSION);
    for (const std::string& address : addresses) {
      request.set_node(address);
      call_coordinator(request);
    }
  }

  std::vector<std::string> read_witnesses() {
    const KeyValue entry = read_entries("witnesses/configuration").at(0);
    const WitnessConfiguration configuration =
        parse_record<WitnessRecord>(entry.key, entry.value).configuration();
    EXPECT_TRUE(is_final(configuration));
    return {configuration.list().addresses().begin(), configuration.list().addresses().end()};
  }

  // As a restore of the seeds' disks, but their blobs stay.
  void restore_seeds(const MetadataSnapshot& snapshot) {
    for (auto& [address, node] : get_nodes()) {
      if (node.info.is_metadata_member()) node.clear_job_log();
    }
    sent_commands.clear();
    restore_metadata(snapshot);
  }

  JobStatus run_job(const std::string& name = "job") {
    JobClient client(*this, name);
    client.call_action(ACTION_SUBMIT);
    const JobStatus status = client.call_action(ACTION_GET_STATUS, 300).status();
    EXPECT_EQ(status.state(), JOB_COMPLETE) << status.reason();
    return status;
  }
  JobStatus fetch_status(const std::string& name = "job") { return JobClient(*this, name).fetch_status(); }
  std::optional<ErrorCode> try_action(ClientAction action, const std::string& name = "job") {
    return catch_error_code([&] { JobClient(*this, name).call_action(action); });
  }
  size_t count_commands(NodeCommand::ActionCase action) const {
    return std::ranges::count(sent_commands, action,
                              [](const auto& sent) { return sent.second.action_case(); });
  }

  std::vector<std::string> workers;
};

class WorkerCountTest : public testing::TestWithParam<size_t> {
 protected:
  WitnessCluster cluster{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Workers, WorkerCountTest, testing::Values(1, 2, 3, 4, 9));

TEST_P(WorkerCountTest, OpenJobOfABackupWaitsWithoutATimeout) {
  JobClient(cluster).call_action(ACTION_SUBMIT);
  const auto snapshot = cluster.take_metadata_snapshot();
  const JobStatus expected = cluster.run_job();
  ++cluster.component_digest;
  cluster.kill_nodes(cluster.workers);
  cluster.restore_seeds(snapshot);
  for (int epoch = 0; epoch < 2; ++epoch) {
    cluster.run_for(600);
    EXPECT_EQ(cluster.fetch_status().state(), JOB_STALLED);
    EXPECT_THAT(cluster.fetch_status().missing_nodes(), UnorderedElementsAreArray(cluster.workers));
    for (const ClientAction action : {ACTION_SUBMIT, ACTION_CANCEL, ACTION_DELETE})
      EXPECT_EQ(cluster.try_action(action), ErrorCode::kUnavailable);
    for (const ClientAction action : {ACTION_SUBMIT, ACTION_GET_STATUS})
      EXPECT_EQ(cluster.try_action(action, "other"), ErrorCode::kUnavailable);
    cluster.replace_coordinator();
  }
  cluster.start_nodes(cluster.workers);
  EXPECT_EQ(cluster.fetch_status().state(), JOB_COMPLETE);
  EXPECT_EQ(cluster.fetch_status().component_digest(), expected.component_digest());
  EXPECT_EQ(cluster.count_commands(NodeCommand::kRunTask), 0);
}

TEST_P(WorkerCountTest, OneDownWorkerStopsNothingAcrossAFailoverAndARollingRestart) {
  cluster.kill_nodes(cluster.get_workers(0, 1));
  cluster.replace_coordinator();
  cluster.run_job();
  for (const auto& [address, node] : cluster.get_nodes()) {
    if (node.info.is_metadata_member()) cluster.start_nodes({address});
    cluster.replace_coordinator();
  }
  JobClient(cluster).call_action(ACTION_DELETE);
  cluster.run_job();
}

TEST_P(WorkerCountTest, RestartWithOneDownWorkerWaitsOnlyWithAShortList) {
  cluster.run_job();
  cluster.run_for(10);
  cluster.kill_nodes(cluster.get_workers(0, 1));
  cluster.restart_seeds();
  if (GetParam() < kQuorumListSizeMin) {
    EXPECT_EQ(cluster.try_action(ACTION_GET_STATUS), ErrorCode::kUnavailable);
    EXPECT_EQ(cluster.try_action(ACTION_SUBMIT, "other"), ErrorCode::kUnavailable);
    cluster.decommission_nodes(cluster.get_workers(0, 1));
  }
  JobClient(cluster).expect_exact_completion();
  cluster.run_job("other");
}

TEST_P(WorkerCountTest, WipedWorkerDoesNotBlockARestart) {
  cluster.restart_node(cluster.workers[0], /*is_wiped=*/true);
  cluster.restart_seeds();
  cluster.run_job();
}

TEST(WitnessQuorumTest, SeedsAloneNeedNoWitnessAndLearnFromTheirOwnLogs) {
  WitnessCluster cluster(0);
  cluster.run_job();
  const auto snapshot = cluster.take_metadata_snapshot();
  JobClient(cluster).call_action(ACTION_DELETE);
  cluster.get_nodes().begin()->second.is_dead = true;
  cluster.restore_metadata(snapshot);
  EXPECT_EQ(cluster.try_action(ACTION_GET_STATUS), ErrorCode::kNotFound);
  cluster.run_job();
}

TEST(WitnessQuorumTest, CompletionAndDeletionWaitVisiblyWhileMostWitnessesAreDown) {
  WitnessCluster cluster(5);
  cluster.run_job("earlier");
  const std::vector<std::string> lost_nodes = cluster.get_workers(0, 3);
  cluster.kill_nodes(lost_nodes);
  JobClient(cluster).call_action(ACTION_SUBMIT);
  cluster.run_for(300);
  const JobStatus status = cluster.fetch_status();
  EXPECT_EQ(status.state(), JOB_STALLED);
  EXPECT_THAT(status.reason(), HasSubstr("too few witnesses"));
  EXPECT_THAT(status.missing_nodes(), UnorderedElementsAreArray(lost_nodes));
  EXPECT_EQ(cluster.try_action(ACTION_DELETE, "earlier"), ErrorCode::kUnavailable);
  cluster.decommission_nodes(lost_nodes);
  JobClient(cluster).expect_exact_completion();
  JobClient(cluster, "earlier").call_action(ACTION_DELETE);
}

TEST(WitnessQuorumTest, DeletionIsNotAnsweredBeforeTheWitnessesHaveLoggedIt) {
  WitnessCluster cluster(3);
  const std::string job_id = cluster.run_job().job_id();
  for (const std::string& address : cluster.workers) cluster.get_node(address).is_disk_reserve_full = true;
  EXPECT_EQ(cluster.try_action(ACTION_DELETE), ErrorCode::kUnavailable);
  EXPECT_THAT(list_copies(cluster), testing::IsEmpty()) << "the deletion must free the full disks";
  for (const std::string& address : cluster.workers) cluster.get_node(address).is_disk_reserve_full = false;
  cluster.run_job();
  EXPECT_TRUE(cluster.get_node(cluster.workers[0]).job_log.covers_entry(make_deletion_entry(job_id)));
}

TEST(WitnessQuorumTest, RestoreWaitsForTheWitnessesThatJoinedAfterTheBackup) {
  WitnessCluster cluster(1);
  JobClient(cluster).call_action(ACTION_SUBMIT);
  const auto snapshot = cluster.take_metadata_snapshot();
  std::vector<std::string> new_nodes;
  for (int index = 0; index < 4; ++index)
    new_nodes.push_back(cluster.add_node(fmt::format("new-{}", index)).info.address());
  cluster.run_for(2);
  cluster.kill_nodes(cluster.workers);
  cluster.run_job();
  cluster.kill_nodes(new_nodes);
  cluster.restore_seeds(snapshot);
  cluster.start_nodes(cluster.workers);
  cluster.run_for(600);
  EXPECT_THAT(cluster.fetch_status().missing_nodes(), UnorderedElementsAreArray(new_nodes));
  cluster.start_nodes(new_nodes);
  EXPECT_EQ(cluster.fetch_status().state(), JOB_COMPLETE);
  EXPECT_EQ(cluster.count_commands(NodeCommand::kRunTask), 0);
}

// The first worker has missed the deletion of the job "job" and the completion of its successor.
class MissedWritesTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.run_job();
    snapshot = cluster.take_metadata_snapshot();
    // A longer outage would also change the list.
    SimulatedNode& lagging_node = cluster.get_node(cluster.workers[0]);
    const JobLog old_log = lagging_node.job_log;
    JobClient(cluster).call_action(ACTION_DELETE);
    job_id = cluster.run_job().job_id();
    lagging_node.job_log = old_log;
    cluster.kill_nodes(cluster.get_workers(1, 2));
  }

  void expect_wait_for_the_last_worker() {
    cluster.run_for(600);
    EXPECT_EQ(cluster.try_action(ACTION_SUBMIT), ErrorCode::kUnavailable);
    cluster.start_nodes(cluster.get_workers(1, 2));
    EXPECT_EQ(cluster.fetch_status().job_id(), job_id);
  }

  WitnessCluster cluster{3};
  SimulatedCluster::MetadataSnapshot snapshot;
  std::string job_id;
};

TEST_F(MissedWritesTest, NameDoesNotAnswerWithTheDeletedJob) {
  cluster.restore_seeds(snapshot);
  for (const ClientAction action : {ACTION_GET_STATUS, ACTION_GET_COMPONENTS, ACTION_LIST_JOBS})
    EXPECT_EQ(cluster.try_action(action), ErrorCode::kUnavailable);
  expect_wait_for_the_last_worker();
}

TEST_F(MissedWritesTest, WipedWitnessDoesNotCompleteTheQuorum) {
  cluster.restart_node(cluster.workers[1], /*is_wiped=*/true);
  cluster.restore_seeds(snapshot);
  expect_wait_for_the_last_worker();
}

TEST_F(MissedWritesTest, LaterListOfReinstalledNodesDoesNotReplaceThatOfTheBackup) {
  cluster.restart_node(cluster.workers[1], /*is_wiped=*/true);
  WitnessConfiguration& configuration = cluster.get_node(cluster.workers[1]).witness_configuration;
  configuration.set_version(uint64_t{1} << 60);
  configuration.set_cluster_id(snapshot.term.cluster_id() + 1);
  configuration.mutable_list()->add_addresses(cluster.workers[1]);
  cluster.restore_seeds(snapshot);
  expect_wait_for_the_last_worker();
}

TEST_F(MissedWritesTest, ExternalEtcdIsRestoredUnderRunningSeeds) {
  cluster.is_metadata_external = true;
  cluster.restore_seeds(snapshot);
  expect_wait_for_the_last_worker();
}

TEST_F(MissedWritesTest, OverrideStartsTheWaitWithoutARestart) {
  skip_lost_terms({}, snapshot.term);
  cluster.is_metadata_external = true;
  cluster.restore_seeds(snapshot);
  cluster.is_metadata_external = false;
  expect_wait_for_the_last_worker();
}

TEST_F(MissedWritesTest, MetadataOfAnEarlierReleaseWaitsForItsRecordedWorkers) {
  std::erase_if(snapshot.entries,
                [](const KeyValue& entry) { return entry.key.starts_with(kWitnessKeyPrefix); });
  for (auto& [address, node] : cluster.get_nodes()) node.witness_configuration.Clear();
  cluster.restore_seeds(snapshot);
  expect_wait_for_the_last_worker();
}

TEST(WitnessQuorumTest, NoAnswerPrecedesTheLastPageOfALog) {
  WitnessCluster cluster(3);
  cluster.run_job();
  const auto snapshot = cluster.take_metadata_snapshot();
  JobClient(cluster).call_action(ACTION_DELETE);
  for (const std::string& address : cluster.workers) {
    for (int index = 0; index < 3 * kJobLogPageEntryCountMax; ++index)
      cluster.get_node(address).job_log.add_entry(make_deletion_entry(fmt::format("{:016x}", index)));
    cluster.restart_node(address);
  }
  cluster.is_command_hung = [](const NodeCommand& command) { return !command.read_job_log().empty(); };
  cluster.restore_seeds(snapshot);
  EXPECT_EQ(cluster.try_action(ACTION_GET_STATUS), ErrorCode::kUnavailable);
  cluster.is_command_hung = {};
  cluster.replace_coordinator();
  EXPECT_EQ(cluster.try_action(ACTION_GET_STATUS), ErrorCode::kNotFound);
  EXPECT_EQ(cluster.read_entries(kJobKeyPrefix).size(), 1) << "a deletion of an unknown job needs no record";
  EXPECT_LE(cluster.read_entries(kWitnessKeyPrefix).size(), 5);

  cluster.run_for(10);
  EXPECT_EQ(cluster.get_nodes().begin()->second.job_log.get_digest(),
            cluster.get_node(cluster.workers[0]).job_log.get_digest());
  cluster.sent_commands.clear();
  cluster.replace_coordinator();
  cluster.run_for(10);
  EXPECT_EQ(cluster.count_commands(NodeCommand::kReadJobLog), 0);
}

TEST(WitnessQuorumTest, LatestDoesNotNameAnEarlierJobWhileTheLatestIsMissing) {
  WitnessCluster cluster(3);
  cluster.run_job("earlier");
  const auto snapshot = cluster.take_metadata_snapshot();
  const std::string job_id = cluster.run_job().job_id();
  for (auto& [address, node] : cluster.get_nodes())
    std::erase_if(node.blobs, [&](const auto& blob) { return blob.first.starts_with(job_id); });
  cluster.restore_seeds(snapshot);
  EXPECT_EQ(cluster.try_action(ACTION_GET_STATUS, std::string(kLatestJobName)), ErrorCode::kUnavailable);
  EXPECT_EQ(cluster.fetch_status("earlier").state(), JOB_COMPLETE);
}

TEST(WitnessQuorumTest, AnyFourOfNineWorkersOrTwoOfFourMayBeDestroyed) {
  for (const auto& [worker_count, lost_count] : {std::pair<size_t, size_t>{9, 4}, {8, 4}, {4, 2}}) {
    WitnessCluster cluster(worker_count);
    cluster.kill_nodes(cluster.get_workers(0, lost_count));
    cluster.run_job();
    EXPECT_EQ(cluster.read_witnesses(), cluster.get_workers(lost_count, worker_count - lost_count));
  }
}

TEST(WitnessQuorumTest, LossOfTheMachineWithMostWorkersStopsNothing) {
  WitnessCluster cluster(1);
  std::vector<std::string> neighbors;
  for (int index = 0; index < 5; ++index) neighbors.push_back(cluster.add_node("large").info.address());
  cluster.run_for(5);
  cluster.kill_nodes(neighbors);
  cluster.run_job();
}

TEST(WitnessQuorumTest, ThousandNodesSurviveRepeatedLossesOfAThirdAndFailOverWithoutReadingALog) {
  WitnessCluster cluster(997);
  for (size_t first_index = 0; cluster.workers.size() - first_index > 300;) {
    const size_t lost_count = (cluster.workers.size() - first_index) / 3;
    cluster.kill_nodes(cluster.get_workers(first_index, lost_count));
    first_index += lost_count;
    cluster.run_for(15);
    const std::vector<std::string> witnesses = cluster.read_witnesses();
    ASSERT_EQ(witnesses.size(), kWitnessCountMax);
    for (const std::string& address : witnesses) EXPECT_FALSE(cluster.get_node(address).is_dead);
  }
  cluster.sent_commands.clear();
  cluster.restart_seeds();
  cluster.run_for(15);
  EXPECT_EQ(cluster.try_action(ACTION_GET_STATUS), ErrorCode::kNotFound);
  EXPECT_EQ(
      cluster.count_commands(NodeCommand::kReadJobLog) + cluster.count_commands(NodeCommand::kWriteJobLog),
      0);
}

TEST(WitnessQuorumTest, FailureOfAnotherNodeDoesNotChangeTheList) {
  WitnessCluster cluster(40);
  const std::vector<std::string> witnesses = cluster.read_witnesses();
  cluster.kill_nodes({*std::ranges::find_if(cluster.workers, [&](const std::string& address) {
    return !std::ranges::binary_search(witnesses, address);
  })});
  cluster.run_for(10);
  cluster.replace_coordinator();
  cluster.run_for(10);
  EXPECT_EQ(cluster.read_witnesses(), witnesses);
}

TEST(WitnessQuorumTest, NodeWithAnAbandonedListStopsNothing) {
  WitnessCluster cluster(3);
  WitnessConfiguration& configuration = cluster.add_node("returning").witness_configuration;
  configuration.set_version(uint64_t{1} << 60);
  configuration.mutable_list()->add_addresses("removed:1");
  configuration.set_cluster_id(cluster.take_metadata_snapshot().term.cluster_id());
  cluster.run_for(10);
  cluster.run_job();
  EXPECT_THAT(cluster.read_witnesses(), testing::SizeIs(4));
}

TEST(WitnessQuorumTest, MostWitnessesMayLeaveAfterSigterm) {
  WitnessCluster cluster(5);
  for (const std::string& address : cluster.get_workers(0, 4)) cluster.get_node(address).is_draining = true;
  cluster.run_for(2);
  for (const std::string& address : cluster.get_workers(0, 4)) EXPECT_TRUE(cluster.get_node(address).is_dead);
  cluster.run_job();
}

TEST(WitnessQuorumTest, NextWitnessMayFailOnceNothingIsUnderReplicated) {
  WitnessCluster cluster(3);
  ClientRequest request;
  request.set_action(ACTION_GET_CLUSTER);
  for (const std::string& address : cluster.workers) {
    cluster.kill_nodes({address});
    ASSERT_TRUE(cluster.run_until(
        [&] { return cluster.call_coordinator(request).cluster().under_replicated_blob_count() == 0; }));
  }
  cluster.run_job();
}

TEST(WitnessQuorumTest, LossOfOneOfThreeZonesStopsNothing) {
  WitnessCluster cluster(30, /*machine_count=*/3);
  for (auto& [address, node] : cluster.get_nodes()) node.is_dead = node.info.machine() == "machine-1";
  cluster.restart_seeds();
  cluster.run_job();
}

TEST(WitnessQuorumTest, NewClusterSurvivesTheLossOfTheZoneWhoseWorkersJoinedFirst) {
  WitnessCluster cluster(30, /*machine_count=*/3);
  const auto is_in_first_zone = [](const SimulatedNode& node) { return node.info.machine() == "machine-1"; };
  for (auto& [address, node] : cluster.get_nodes()) {
    cluster.restart_node(address, /*is_wiped=*/true);
    node.is_dead = !node.info.is_metadata_member() && !is_in_first_zone(node);
    // So the zone is lost before it has logged any list.
    node.is_disk_reserve_full = is_in_first_zone(node);
  }
  cluster.lose_metadata();
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.read_entries(kWitnessKeyPrefix).empty(); }));
  for (auto& [address, node] : cluster.get_nodes()) {
    if (node.is_dead) cluster.restart_node(address);
    node.is_dead = is_in_first_zone(node);
  }
  cluster.run_job();
}

TEST(WitnessQuorumTest, UpgradeDoesNotWaitForOneOfThreeWorkers) {
  WitnessCluster cluster(3);
  cluster.run_job();
  auto snapshot = cluster.take_metadata_snapshot();
  std::erase_if(snapshot.entries,
                [](const KeyValue& entry) { return entry.key.starts_with(kWitnessKeyPrefix); });
  for (auto& [address, node] : cluster.get_nodes()) node.witness_configuration.Clear();
  cluster.kill_nodes(cluster.get_workers(0, 1));
  cluster.restore_seeds(snapshot);
  cluster.run_job("other");
}

// Workers fail, return and join at random, so the list changes. Any subset of them is up at the restore.
TEST(WitnessQuorumTest, NameKeepsItsLastConfirmedJobUnderRandomChangesOfTheList) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::mt19937_64 random(seed);
    WitnessCluster cluster(5 + seed % 8);
    std::string job_id = cluster.run_job().job_id();
    const auto snapshot = cluster.take_metadata_snapshot();
    for (int step = 0; step < 3; ++step) {
      cluster.workers.push_back(cluster.add_node(fmt::format("new-{}", step)).info.address());
      cluster.kill_nodes(cluster.get_workers(random() % cluster.workers.size(), 1));
      cluster.run_for(static_cast<double>(random() % 80) / 10);
      if (random() % 2 == 0) cluster.replace_coordinator();
      JobClient(cluster).call_action(ACTION_DELETE);
      job_id = cluster.run_job().job_id();
    }
    cluster.kill_nodes(cluster.workers);
    cluster.restore_seeds(snapshot);
    std::ranges::shuffle(cluster.workers, random);
    for (const std::string& address : cluster.workers) {
      cluster.start_nodes({address});
      ClientReply reply;
      const auto error_code =
          catch_error_code([&] { reply = JobClient(cluster).call_action(ACTION_SUBMIT); });
      if (error_code != ErrorCode::kUnavailable) {
        EXPECT_EQ(reply.status().job_id(), job_id);
      }
    }
    EXPECT_EQ(cluster.fetch_status().job_id(), job_id);
  }
}

}  // namespace
}  // namespace roundtrip
