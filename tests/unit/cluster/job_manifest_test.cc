// Every job has a manifest, and a complete one never runs again after a restore.
#include <gmock/gmock.h>

#include "cluster/inventory_group.h"
#include "metadata/term_succession.h"
#include "net/message.h"
#include "unit/cluster/job_client.h"
#include "unit/support/error_code.h"

namespace roundtrip {
namespace {

using testing::HasSubstr;

class JobManifestTest : public testing::Test {
 protected:
  std::set<std::string> list_segment_ids() {
    std::set<std::string> ids;
    const ResultSnapshot results = JobClient(cluster).fetch_results();
    for (const FinishedRange& range : results.ranges()) {
      for (const RangeSegment& segment : range.segments()) ids.insert(segment.blob().id());
    }
    return ids;
  }

  JobStatus fetch_status() { return JobClient(cluster).fetch_status(); }

  void set_disks_full(bool is_full) {
    for (auto& [address, node] : cluster.get_nodes()) node.is_disk_full = is_full;
  }

  void run_until_manifest_is_refused() {
    cluster.ping_delay_seconds = 0.5;
    job.call_action(ACTION_SUBMIT);
    ASSERT_TRUE(job.wait_until([](const JobStatus& status) {
      return status.range_count() > 0 && status.finished_range_count() == status.range_count();
    }));
    set_disks_full(true);
    cluster.run_for(60);
  }

  // Returns metadata in which the job is open. The holders of its manifest are then down.
  SimulatedCluster::MetadataSnapshot complete_job_and_stop_manifest_holders() {
    job.call_action(ACTION_SUBMIT);
    SimulatedCluster::MetadataSnapshot snapshot = cluster.take_metadata_snapshot();
    job.expect_exact_completion();
    cluster.run_for(5);
    confirmed_segment_ids = list_segment_ids();
    for (const auto& [id, holders] : list_copies(cluster)) {
      if (is_manifest_id(id)) stopped_nodes.insert(holders.begin(), holders.end());
    }
    for (const std::string& address : stopped_nodes) cluster.get_node(address).is_dead = true;
    cluster.sent_commands.clear();
    return snapshot;
  }

  void clear_job_logs() {
    for (auto& [address, node] : cluster.get_nodes()) node.clear_job_log();
  }

  void clear_running_nodes_logs() {
    for (auto& [address, node] : cluster.get_nodes()) {
      if (!node.is_dead) node.clear_job_log();
    }
  }

  // As in a backup from before any of the nodes joined.
  static void erase_node_lists(SimulatedCluster::MetadataSnapshot& snapshot) {
    std::erase_if(snapshot.entries, [](const KeyValue& entry) {
      return entry.key.starts_with(kNodeKeyPrefix) || entry.key.starts_with(kWitnessKeyPrefix);
    });
  }

  // The first node is the only seed. It stays down if it is.
  void restart_seed() {
    NodeInfo& info = cluster.get_nodes().begin()->second.info;
    info.set_is_metadata_member(true);
    info.set_incarnation(info.incarnation() + 1);
  }

  bool has_run_tasks() const {
    return std::ranges::any_of(cluster.sent_commands,
                               [](const auto& sent) { return sent.second.has_run_task(); });
  }

  void expect_confirmed_result_after_restart() {
    for (const std::string& address : stopped_nodes) cluster.restart_node(address);
    cluster.run_for(10);
    JobClient(cluster).expect_exact_completion();
    EXPECT_EQ(list_segment_ids(), confirmed_segment_ids);
    cluster.replace_coordinator();
    cluster.run_for(10);
    EXPECT_EQ(list_segment_ids(), confirmed_segment_ids);
  }

  SimulatedCluster cluster{8};
  JobClient job{cluster};
  std::set<std::string> confirmed_segment_ids;
  std::set<std::string> stopped_nodes;
};

TEST_F(JobManifestTest, JobStallsUntilItsManifestIsStored) {
  run_until_manifest_is_refused();
  for (int epoch = 0; epoch < 2; ++epoch) {
    const JobStatus status = job.fetch_status();
    EXPECT_EQ(status.state(), JOB_STALLED);
    EXPECT_EQ(status.error_code(), static_cast<uint32_t>(ErrorCode::kDiskFull));
    EXPECT_THAT(status.reason(), HasSubstr("manifest"));
    job.expect_exact_results();
    cluster.replace_coordinator();
    cluster.run_for(10);
  }
  set_disks_full(false);
  ASSERT_TRUE(job.wait_for_state(JOB_COMPLETE));
  cluster.lose_metadata();
  job.expect_exact_completion();
}

TEST_F(JobManifestTest, OutageThatBeginsWhileTheManifestIsRefusedStallsTheJob) {
  run_until_manifest_is_refused();
  const auto holders = list_copies(cluster).at(*list_segment_ids().rbegin());
  stopped_nodes.insert(holders.begin(), holders.end());
  for (const std::string& address : stopped_nodes) cluster.get_node(address).is_dead = true;
  set_disks_full(false);
  cluster.run_for(30);
  const JobStatus status = fetch_status();
  EXPECT_EQ(status.state(), JOB_STALLED);
  EXPECT_THAT(status.missing_nodes(), testing::IsSupersetOf(stopped_nodes));
  for (const std::string& address : stopped_nodes) cluster.restart_node(address);
  job.expect_exact_completion();
}

TEST_F(JobManifestTest, ManifestOfACancelledCompletionDoesNotUndoTheCancellation) {
  run_until_manifest_is_refused();
  // The next write has the manifest of the complete job, and waits for the metadata store.
  cluster.set_metadata_stalled(true);
  cluster.run_for(1);
  ClientRequest request;
  request.set_action(ACTION_CANCEL);
  request.set_job_name(job.spec.name());
  cluster.send_request(request);
  cluster.run_for(0.1);
  set_disks_full(false);
  const size_t blob_count = list_copies(cluster).size();
  cluster.set_metadata_stalled(false);
  ASSERT_TRUE(cluster.run_until([&] { return list_copies(cluster).size() > blob_count; }, 1));
  cluster.replace_coordinator();
  cluster.run_for(30);
  EXPECT_EQ(job.fetch_status().state(), JOB_CANCELLED);
  job.call_action(ACTION_RESUME);
  job.expect_exact_completion();
}

TEST_F(JobManifestTest, ManifestAndCommitsMayExceedAMessageAndATransaction) {
  cluster.result_padding_bytes = 2 * kTransactionBytesMax;
  job.spec.set_range_count(kMessageHeaderBytesMax / cluster.result_padding_bytes + 1);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(PHASE_SEARCH));
  cluster.replace_coordinator();
  ASSERT_TRUE(job.wait_for_state(JOB_COMPLETE));
  uint64_t manifest_bytes = 0;
  for (const auto& [address, command] : std::exchange(cluster.sent_commands, {})) {
    ASSERT_LT(command.ByteSizeLong(), kMessageHeaderBytesMax);
    manifest_bytes = std::max(manifest_bytes, command.write_blob().offset());
  }
  EXPECT_GE(manifest_bytes, kMessageHeaderBytesMax);
  cluster.lose_metadata();
  job.expect_exact_completion();
}

class EarlyEndTest : public JobManifestTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Phases, EarlyEndTest, testing::Range<int>(PHASE_INGEST, PHASE_DONE));

TEST_P(EarlyEndTest, CancelledJobReturnsAndCanBeResumed) {
  job.call_action(ACTION_SUBMIT);
  cluster.run_for(0.5);
  ASSERT_TRUE(job.wait_for_phase(static_cast<JobPhase>(GetParam())));
  const JobStatus expected = job.call_action(ACTION_CANCEL).status();
  cluster.run_for(2);
  cluster.lose_metadata();
  EXPECT_EQ(job.fetch_status().job_id(), expected.job_id());
  EXPECT_EQ(job.fetch_status().state(), JOB_CANCELLED);
  job.call_action(ACTION_RESUME);
  cluster.run_for(1);
  cluster.replace_coordinator();
  job.expect_exact_completion();
  EXPECT_EQ(job.fetch_status().input_file_count(), 1);
}

TEST_P(EarlyEndTest, RestoreDoesNotUndoACancellation) {
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(static_cast<JobPhase>(GetParam())));
  const auto snapshot = cluster.take_metadata_snapshot();
  job.call_action(ACTION_CANCEL);
  cluster.run_for(2);
  cluster.restore_metadata(snapshot);
  EXPECT_EQ(job.fetch_status().state(), JOB_CANCELLED);
}

TEST_P(EarlyEndTest, BlobsOfAJobThatRanDuringTheLossCanBeDeleted) {
  job.call_action(ACTION_SUBMIT);
  cluster.run_for(0.5);
  ASSERT_TRUE(job.wait_for_phase(static_cast<JobPhase>(GetParam())));
  cluster.lose_metadata();
  EXPECT_EQ(fetch_status().state(), JOB_CANCELLED);
  JobClient(cluster).call_action(ACTION_DELETE);
  cluster.run_for(5);
  EXPECT_THAT(list_copies(cluster), testing::IsEmpty());
}

TEST_F(JobManifestTest, DecommissioningTheMissingNodesEndsTheWaitAfterTheOverride) {
  auto snapshot = complete_job_and_stop_manifest_holders();
  clear_job_logs();
  snapshot.term.set_epoch(snapshot.term.epoch() + kSkippedEpochCount);
  cluster.restore_metadata(snapshot);
  ClientRequest request;
  request.set_action(ACTION_DECOMMISSION);
  for (const std::string& address : stopped_nodes) {
    request.set_node(address);
    cluster.call_coordinator(request);
  }
  JobClient(cluster).expect_exact_completion();
}

TEST_F(JobManifestTest, DecommissioningTheMissingNodesDoesNotEndTheStallOfALoggedCompletion) {
  auto snapshot = complete_job_and_stop_manifest_holders();
  snapshot.term.set_epoch(snapshot.term.epoch() + kSkippedEpochCount);
  cluster.restore_metadata(snapshot);
  ClientRequest request;
  request.set_action(ACTION_DECOMMISSION);
  for (const std::string& address : stopped_nodes) {
    request.set_node(address);
    cluster.call_coordinator(request);
  }
  cluster.run_for(200);
  EXPECT_EQ(fetch_status().state(), JOB_STALLED);
  EXPECT_THAT(fetch_status().reason(), HasSubstr("lost the completion"));
  expect_confirmed_result_after_restart();
  EXPECT_FALSE(has_run_tasks());
}

// The restored metadata has the job open and lists no node. The running nodes have logged its completion.
class LoggedCompletionTest : public JobManifestTest {
 protected:
  void SetUp() override {
    auto snapshot = complete_job_and_stop_manifest_holders();
    erase_node_lists(snapshot);
    cluster.restore_metadata(snapshot);
    expect_stall();
  }

  void expect_stall() {
    cluster.run_for(100);
    EXPECT_EQ(fetch_status().state(), JOB_STALLED);
    EXPECT_THAT(fetch_status().reason(), HasSubstr("start all nodes"));
    EXPECT_FALSE(has_run_tasks());
  }
};

TEST_F(LoggedCompletionTest, JobStallsUntilItsManifestReturns) {
  cluster.replace_coordinator();
  expect_stall();
  JobClient(cluster).call_action(ACTION_CANCEL);
  JobClient(cluster).call_action(ACTION_RESUME);
  expect_stall();
  expect_confirmed_result_after_restart();
  EXPECT_FALSE(has_run_tasks());
}

TEST_F(LoggedCompletionTest, CancellationLetsLaterJobsRunAndKeepsTheResult) {
  JobClient other(cluster, "other");
  other.call_action(ACTION_SUBMIT);
  JobClient(cluster).call_action(ACTION_CANCEL);
  other.expect_exact_completion();
  cluster.run_for(30);
  expect_confirmed_result_after_restart();
}

TEST_F(LoggedCompletionTest, NameCanBeSubmittedAgainAfterADeletion) {
  JobClient(cluster).call_action(ACTION_DELETE);
  JobClient successor(cluster);
  successor.call_action(ACTION_SUBMIT);
  successor.expect_exact_completion();
}

TEST_F(JobManifestTest, CompletionWithoutAResultSequenceIsNotAnotherRun) {
  run_until_manifest_is_refused();
  auto snapshot = cluster.take_metadata_snapshot();
  for (KeyValue& entry : snapshot.entries) {
    if (!entry.key.ends_with("/record")) continue;
    JobRecord record;
    ASSERT_TRUE(record.ParseFromString(entry.value));
    record.clear_result_sequence();
    entry.value = record.SerializeAsString();
  }
  clear_job_logs();
  cluster.restore_metadata(snapshot);
  cluster.run_for(10);
  JobClient(cluster).call_action(ACTION_CANCEL);
  JobClient(cluster).call_action(ACTION_RESUME);
  set_disks_full(false);
  JobClient(cluster).expect_exact_completion();
}

// The parameters tell whether the restored metadata has the job, which is open there, and whether a release
// without result sequences has completed it.
class UnimportedResultTest : public JobManifestTest,
                             public testing::WithParamInterface<std::tuple<bool, bool>> {};
INSTANTIATE_TEST_SUITE_P(Snapshots, UnimportedResultTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(UnimportedResultTest, NoNodeIsDecommissionedUntilTheManifestReturns) {
  cluster.run_for(2);
  const auto early_snapshot = cluster.take_metadata_snapshot();
  const auto late_snapshot = complete_job_and_stop_manifest_holders();
  const auto [has_open_job, is_earlier_release] = GetParam();
  for (auto& [address, node] : cluster.get_nodes()) {
    if (!is_earlier_release) continue;
    JobLogEntry entry = std::exchange(node.job_log, {}).read_page("").entries(0);
    entry.clear_result_sequence();
    node.job_log.add_entry(entry);
  }
  cluster.restore_metadata(has_open_job ? late_snapshot : early_snapshot);
  // A second completion would give the record a sequence.
  if (has_open_job && is_earlier_release) job.call_action(ACTION_CANCEL);
  cluster.run_for(200);
  ClientRequest request;
  request.set_action(ACTION_DECOMMISSION);
  for (const auto& [address, node] : cluster.get_nodes()) {
    if (!node.is_dead) request.set_node(address);
  }
  cluster.call_coordinator(request);
  cluster.run_for(100);
  const NodeStatus status = cluster.call_coordinator(request).node();
  EXPECT_EQ(status.state(), NODE_DECOMMISSIONING);
  EXPECT_THAT(status.warning(), HasSubstr("the metadata has lost"));

  expect_confirmed_result_after_restart();
  cluster.run_for(30);
  EXPECT_EQ(cluster.call_coordinator(request).node().state(), NODE_DECOMMISSIONED);
}

TEST_F(JobManifestTest, NoNodeIsDecommissionedWhileJobsWaitForTheNodesAfterTheOverride) {
  auto snapshot = complete_job_and_stop_manifest_holders();
  snapshot.term.set_epoch(snapshot.term.epoch() + kSkippedEpochCount);
  clear_job_logs();
  cluster.restore_metadata(snapshot);
  ClientRequest request;
  request.set_action(ACTION_DECOMMISSION);
  for (const auto& [address, node] : cluster.get_nodes()) {
    if (!node.is_dead) request.set_node(address);
  }
  cluster.call_coordinator(request);
  cluster.run_for(100);
  const NodeStatus status = cluster.call_coordinator(request).node();
  EXPECT_EQ(status.state(), NODE_DECOMMISSIONING);
  EXPECT_THAT(status.warning(), HasSubstr("may have been restored"));
  EXPECT_TRUE(status.is_running());

  expect_confirmed_result_after_restart();
  cluster.run_for(30);
  EXPECT_EQ(cluster.call_coordinator(request).node().state(), NODE_DECOMMISSIONED);
  cluster.get_node(request.node()).is_dead = true;
  cluster.run_for(30);
  EXPECT_FALSE(cluster.call_coordinator(request).node().is_running());
}

TEST_F(JobManifestTest, SeedsThatHaveNotReportedSinceTheOverrideCanBeDecommissionedUntilTheyReturn) {
  for (auto& [address, node] : cluster.get_nodes()) {
    node.info.set_is_metadata_member(true);
    node.info.set_incarnation(node.info.incarnation() + 1);
  }
  cluster.run_for(2);
  const std::vector<std::string> lost_seeds = {cluster.get_nodes().begin()->first,
                                               cluster.get_nodes().rbegin()->first};
  for (const std::string& address : lost_seeds) cluster.get_node(address).is_dead = true;
  cluster.run_for(30);
  const auto decommission_node = [&](const std::string& address) {
    ClientRequest request;
    request.set_action(ACTION_DECOMMISSION);
    request.set_node(address);
    cluster.call_coordinator(request);
  };
  EXPECT_EQ(catch_error_code([&] { decommission_node(lost_seeds[0]); }), ErrorCode::kConflict);

  auto snapshot = cluster.take_metadata_snapshot();
  snapshot.term.set_epoch(snapshot.term.epoch() + kSkippedEpochCount);
  cluster.restore_metadata(snapshot);
  EXPECT_EQ(catch_error_code([&] { decommission_node(std::next(cluster.get_nodes().begin())->first); }),
            ErrorCode::kConflict);
  for (const std::string& address : lost_seeds) decommission_node(address);
  job.call_action(ACTION_SUBMIT);
  job.expect_exact_completion();

  for (const std::string& address : lost_seeds) cluster.restart_node(address);
  cluster.run_for(5);
  cluster.replace_coordinator();
  cluster.run_for(5);
  ClientRequest request;
  request.set_action(ACTION_GET_CLUSTER);
  const ClientReply reply = cluster.call_coordinator(request);
  ASSERT_EQ(reply.cluster().nodes_size(), 8);
  for (const NodeStatus& node : reply.cluster().nodes()) EXPECT_EQ(node.state(), NODE_UP);
}

// The override follows a restore of metadata that lists neither the job nor any witness.
// The nodes that are up do not know the job's name, as after a restore of their whole disks.
class UnlistedHolderTest : public JobManifestTest {
 protected:
  void SetUp() override {
    auto snapshot = complete_job_and_stop_manifest_holders();
    clear_job_logs();
    first_job_id = fetch_status().job_id();
    snapshot.entries.clear();
    snapshot.term.set_epoch(cluster.take_metadata_snapshot().term.epoch() + kSkippedEpochCount);
    cluster.restore_metadata(snapshot);
  }

  std::string submit_job() { return JobClient(cluster).call_action(ACTION_SUBMIT).status().job_id(); }

  void expect_first_job_to_have_name() {
    expect_confirmed_result_after_restart();
    EXPECT_EQ(fetch_status().job_id(), first_job_id);
    EXPECT_EQ(JobClient(cluster, "latest").fetch_status().job_id(), first_job_id);
  }

  std::string first_job_id;
};

TEST_F(UnlistedHolderTest, CompleteJobTakesItsNameFromALaterSubmission) {
  const std::string second_job_id = submit_job();
  JobClient(cluster).expect_exact_completion();
  expect_first_job_to_have_name();
  JobClient(cluster, job.spec.name() + "-" + second_job_id).expect_exact_completion();
  cluster.lose_metadata();
  cluster.run_for(20);
  EXPECT_EQ(fetch_status().job_id(), first_job_id);
  JobClient(cluster, job.spec.name() + "-" + second_job_id).expect_exact_completion();
}

TEST_F(UnlistedHolderTest, CompleteJobTakesItsNameFromDeletedAndOpenSubmissions) {
  submit_job();
  JobClient(cluster).call_action(ACTION_DELETE);
  const std::string open_job_id = submit_job();
  set_disks_full(true);
  for (const std::string& address : stopped_nodes) cluster.restart_node(address);
  cluster.run_for(10);
  EXPECT_EQ(fetch_status().job_id(), first_job_id);
  set_disks_full(false);
  JobClient(cluster, job.spec.name() + "-" + open_job_id).expect_exact_completion();
  expect_first_job_to_have_name();
}

TEST_F(JobManifestTest, SubmissionDoesNotTakeTheNameOfALostJobAfterAllSeedsHaveRestarted) {
  restart_seed();
  cluster.run_for(1);
  const auto snapshot = cluster.take_metadata_snapshot();
  complete_job_and_stop_manifest_holders();
  restart_seed();
  cluster.restore_metadata(snapshot);
  cluster.run_for(15);
  EXPECT_EQ(catch_error_code([&] { job.call_action(ACTION_SUBMIT); }), ErrorCode::kUnavailable);
  expect_confirmed_result_after_restart();
}

TEST_F(JobManifestTest, FirstResultReplacesTheRunAfterAnUnnoticedRestore) {
  auto snapshot = complete_job_and_stop_manifest_holders();
  std::erase_if(snapshot.entries,
                [](const KeyValue& entry) { return entry.key.starts_with(kWitnessKeyPrefix); });
  clear_running_nodes_logs();
  cluster.restore_metadata(snapshot);
  ++cluster.component_digest;
  JobClient(cluster).expect_exact_completion();
  ASSERT_NE(list_segment_ids(), confirmed_segment_ids);
  expect_confirmed_result_after_restart();
}

// The restored metadata has the job open, and lists none of the holders of its manifest. No running node has
// logged the completion, so the job runs again. Unless `clears_logs` is set, the coordinator learns of it
// later.
class LateManifestTest : public JobManifestTest {
 protected:
  void start_second_run(bool clears_logs) {
    snapshot = complete_job_and_stop_manifest_holders();
    erase_node_lists(snapshot);
    if (clears_logs) clear_job_logs();
    first_completion_log = get_running_node().job_log;
    clear_running_nodes_logs();
    // One segment has no copy on the stopped nodes.
    for (const std::string& address : stopped_nodes) {
      auto& blobs = cluster.get_node(address).blobs;
      if (auto copy = blobs.extract(*confirmed_segment_ids.begin()))
        get_running_node().blobs.insert(std::move(copy));
    }
    cluster.restore_metadata(snapshot);
  }

  void destroy_blob(const std::string& id) {
    for (auto& [address, node] : cluster.get_nodes()) node.blobs.erase(id);
  }

  void complete_second_run(bool clears_logs) {
    start_second_run(clears_logs);
    if (!clears_logs) {
      // A node reports the log after the second completion. Garbage collection waits while it is down.
      SimulatedNode& reporter = get_running_node();
      cluster.run_for(1);
      reporter.is_dead = true;
      ASSERT_TRUE(JobClient(cluster).wait_for_state(JOB_COMPLETE));
      reporter.is_dead = false;
      get_running_node().job_log = first_completion_log;
      cluster.restart_node(std::string(get_running_node().info.address()));
    }
    JobClient(cluster).expect_exact_completion();
    cluster.run_for(30);
    second_segment_ids = list_segment_ids();
    ASSERT_NE(second_segment_ids, confirmed_segment_ids);
  }

  SimulatedNode& get_running_node() {
    return std::ranges::find_if(cluster.get_nodes(), [](const auto& entry) { return !entry.second.is_dead; })
        ->second;
  }

  void expect_second_result() {
    cluster.run_for(30);
    EXPECT_EQ(list_segment_ids(), second_segment_ids);
    JobClient(cluster).expect_exact_completion();
  }

  SimulatedCluster::MetadataSnapshot snapshot;
  JobLog first_completion_log;
  std::set<std::string> second_segment_ids;
};

TEST_F(LateManifestTest, LoggedCompletionKeepsTheFirstRunsBlobs) {
  complete_second_run(/*clears_logs=*/false);
  EXPECT_TRUE(list_copies(cluster).contains(*confirmed_segment_ids.begin()));
  expect_confirmed_result_after_restart();
}

class LateDecommissionTest : public LateManifestTest {
 protected:
  void SetUp() override {
    complete_second_run(/*clears_logs=*/false);
    request.set_action(ACTION_DECOMMISSION);
    request.set_node(get_running_node().info.address());
    cluster.call_coordinator(request);
    expect_node_state(NODE_DECOMMISSIONING);
    EXPECT_THAT(cluster.call_coordinator(request).node().warning(), HasSubstr("delete that job"));
  }

  void expect_node_state(NodeState expected_state) {
    cluster.run_for(100);
    EXPECT_EQ(cluster.call_coordinator(request).node().state(), expected_state);
  }

  ClientRequest request;
};

TEST_F(LateDecommissionTest, WaitsForTheManifestOfTheFirstRun) {
  expect_confirmed_result_after_restart();
  expect_node_state(NODE_DECOMMISSIONED);
}

// Every node that the manifest names is up, and none has the segment.
TEST_F(LateDecommissionTest, WaitsForASegmentThatRepairHasMovedToAnUnlistedNode) {
  const std::string segment_id = *confirmed_segment_ids.begin();
  const auto starts = cluster.get_node(*list_copies(cluster).at(segment_id).begin()).blobs.at(segment_id);
  destroy_blob(segment_id);
  for (const std::string& address : stopped_nodes) cluster.restart_node(address);
  expect_node_state(NODE_DECOMMISSIONING);
  cluster.add_node(cluster.get_nodes().begin()->second.info.machine()).blobs[segment_id] = starts;
  expect_confirmed_result_after_restart();
  expect_node_state(NODE_DECOMMISSIONED);
}

TEST_F(LateDecommissionTest, EndsIfTheJobIsDeleted) {
  JobClient(cluster).call_action(ACTION_DELETE);
  expect_node_state(NODE_DECOMMISSIONED);
}

TEST_F(LateManifestTest, SecondCompletionOfTheSameCommitsDoesNotBlockDecommissioning) {
  cluster.ping_delay_seconds = 0.5;
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_until([](const JobStatus& status) {
    return status.range_count() > 0 && status.finished_range_count() == status.range_count();
  }));
  snapshot = complete_job_and_stop_manifest_holders();
  erase_node_lists(snapshot);
  clear_running_nodes_logs();
  // Only the manifest is unreachable.
  for (const std::string& address : stopped_nodes) {
    for (const auto& blob : cluster.get_node(address).blobs) {
      if (!is_manifest_id(blob.first)) get_running_node().blobs.insert(blob);
    }
  }
  cluster.restore_metadata(snapshot);
  JobClient(cluster).expect_exact_completion();
  ASSERT_EQ(list_segment_ids(), confirmed_segment_ids);
  expect_confirmed_result_after_restart();
  ClientRequest request;
  request.set_action(ACTION_DECOMMISSION);
  request.set_node(*stopped_nodes.begin());
  cluster.call_coordinator(request);
  cluster.run_for(100);
  EXPECT_EQ(cluster.call_coordinator(request).node().state(), NODE_DECOMMISSIONED);

  // A further restore loses whatever the metadata has recorded about the two runs.
  cluster.restore_metadata(snapshot);
  cluster.call_coordinator(request);
  cluster.run_for(100);
  EXPECT_EQ(cluster.call_coordinator(request).node().state(), NODE_DECOMMISSIONED);
  request.set_action(ACTION_GET_CLUSTER);
  EXPECT_EQ(cluster.call_coordinator(request).cluster().under_replicated_blob_count(), 0);
}

TEST_F(LateManifestTest, ImportInvalidatesTheJobCachesOfTheRunningNodes) {
  complete_second_run(/*clears_logs=*/false);
  const std::string running_address(get_running_node().info.address());
  cluster.sent_commands.clear();
  for (const std::string& address : stopped_nodes) cluster.restart_node(address);
  cluster.run_for(30);
  ASSERT_EQ(list_segment_ids(), confirmed_segment_ids);
  EXPECT_TRUE(std::ranges::any_of(cluster.sent_commands, [&](const auto& sent) {
    return sent.first == running_address && sent.second.has_invalidate_job_cache();
  }));
}

TEST_F(LateManifestTest, ArchivedJobThatRanTwiceIsNotUnderReplicatedAfterAFailover) {
  complete_second_run(/*clears_logs=*/false);
  for (const std::string& address : stopped_nodes) cluster.restart_node(address);
  for (int index = 0; index < 8; ++index) {
    JobClient later_job(cluster, fmt::format("later-{}", index));
    later_job.call_action(ACTION_SUBMIT);
    ASSERT_TRUE(later_job.wait_for_state(JOB_COMPLETE));
  }
  cluster.run_for(100);
  cluster.replace_coordinator();
  cluster.run_for(100);
  ClientRequest request;
  request.set_action(ACTION_GET_CLUSTER);
  EXPECT_EQ(cluster.call_coordinator(request).cluster().under_replicated_blob_count(), 0);
}

// Nothing proves that the segment is not on an unlisted node.
TEST_F(LateManifestTest, DestroyedFirstRunLeavesTheSecondReadableAndIsAShortageUntilTheJobIsDeleted) {
  complete_second_run(/*clears_logs=*/false);
  destroy_blob(*confirmed_segment_ids.begin());
  for (const std::string& address : stopped_nodes) cluster.restart_node(address);
  for (int index = 0; index < 8; ++index) {
    JobClient later_job(cluster, fmt::format("later-{}", index));
    later_job.call_action(ACTION_SUBMIT);
    ASSERT_TRUE(later_job.wait_for_state(JOB_COMPLETE));
  }
  cluster.run_for(100);
  cluster.replace_coordinator();
  cluster.run_for(100);
  ClientRequest request;
  request.set_action(ACTION_GET_CLUSTER);
  EXPECT_GT(cluster.call_coordinator(request).cluster().under_replicated_blob_count(), 0);
  expect_second_result();
  JobClient(cluster).call_action(ACTION_DELETE);
  cluster.run_for(100);
  EXPECT_EQ(cluster.call_coordinator(request).cluster().under_replicated_blob_count(), 0);
}

TEST_F(LateManifestTest, CollectedRunNeverReplacesAWholeOne) {
  complete_second_run(/*clears_logs=*/true);
  ASSERT_FALSE(list_copies(cluster).contains(*confirmed_segment_ids.begin()));
  for (const std::string& address : stopped_nodes) cluster.restart_node(address);
  expect_second_result();
  cluster.replace_coordinator();
  expect_second_result();
  // Now both runs are imported, in either order.
  cluster.restore_metadata(snapshot);
  expect_second_result();
  cluster.lose_metadata();
  expect_second_result();
}

TEST_F(LateManifestTest, WholeRunReplacesACollectedOneThatWasImportedFirst) {
  complete_second_run(/*clears_logs=*/true);
  for (auto& [address, node] : cluster.get_nodes()) node.is_dead = !node.is_dead;
  cluster.lose_metadata();
  cluster.run_for(20);
  ASSERT_EQ(fetch_status().state(), JOB_COMPLETE);
  for (auto& [address, node] : cluster.get_nodes()) cluster.restart_node(address);
  expect_second_result();
}

TEST_F(LateManifestTest, BrokenRunDoesNotReplaceTheCommitsOfARunningOne) {
  start_second_run(/*clears_logs=*/false);
  destroy_blob(*confirmed_segment_ids.begin());
  ASSERT_TRUE(JobClient(cluster).wait_until(
      [](const JobStatus& status) { return status.finished_range_count() > 0; }));
  for (auto& [address, node] : cluster.get_nodes()) node.slowdown = 20;
  const std::set<std::string> committed_ids = list_segment_ids();
  ASSERT_NE(fetch_status().state(), JOB_COMPLETE);
  for (const std::string& address : stopped_nodes) cluster.restart_node(address);
  cluster.run_for(2);
  for (auto& [address, node] : cluster.get_nodes()) node.slowdown = 1;
  cluster.run_for(100);
  // The missing segment may be on a node that the metadata does not list.
  EXPECT_THAT(fetch_status().reason(), HasSubstr("lost the completion"));
  JobClient(cluster).expect_exact_results();
  EXPECT_THAT(list_segment_ids(), testing::IsSupersetOf(committed_ids));
}

TEST_F(LateManifestTest, SecondRunReturnsWithoutAFailoverIfTheFirstIsDamaged) {
  complete_second_run(/*clears_logs=*/false);
  for (const std::string& address : stopped_nodes) cluster.restart_node(address);
  cluster.run_for(30);
  ASSERT_EQ(list_segment_ids(), confirmed_segment_ids);
  destroy_blob(*confirmed_segment_ids.begin());
  expect_second_result();
}

TEST_F(LateManifestTest, FirstRunWaitsForItsLastBlob) {
  complete_second_run(/*clears_logs=*/false);
  const std::set<std::string> holders = list_copies(cluster).at(*confirmed_segment_ids.begin());
  for (const std::string& address : holders) cluster.get_node(address).is_dead = true;
  cluster.run_for(10);
  for (const std::string& address : stopped_nodes) cluster.restart_node(address);
  cluster.run_for(30);
  EXPECT_EQ(list_segment_ids(), second_segment_ids);
  stopped_nodes = holders;
  expect_confirmed_result_after_restart();
}

// The manifest of the confirmed run is readable. The holders of one of its segments are down, and the
// restored metadata does not list them.
class LateSegmentTest : public LateManifestTest {
 protected:
  void complete_job_and_stop_segment_holders() {
    JobClient(cluster).expect_exact_completion();
    cluster.run_for(5);
    confirmed_segment_ids = list_segment_ids();
    const auto copies = list_copies(cluster);
    stopped_nodes = copies.at(*confirmed_segment_ids.begin());
    for (const std::string& address : stopped_nodes) cluster.get_node(address).is_dead = true;
    for (const auto& [id, holders] : copies) {
      if (!is_manifest_id(id)) continue;
      const SimulatedNode& holder = cluster.get_node(*holders.begin());
      get_running_node().blobs.emplace(id, holder.blobs.at(id));
      get_running_node().manifest_contents.emplace(id, holder.manifest_contents.at(id));
    }
    erase_node_lists(snapshot);
  }

  // The restored metadata has the job open, with commits that the confirmed run lacks.
  void restore_other_commits() {
    job.call_action(ACTION_SUBMIT);
    const auto first_snapshot = cluster.take_metadata_snapshot();
    ASSERT_TRUE(job.wait_for_phase(PHASE_SEARCH));
    snapshot = cluster.take_metadata_snapshot();
    cluster.restore_metadata(first_snapshot);
    complete_job_and_stop_segment_holders();
    cluster.sent_commands.clear();
    cluster.restore_metadata(snapshot);
  }

  void expect_stall() {
    for (int epoch = 0; epoch < 2; ++epoch) {
      cluster.run_for(100);
      EXPECT_THAT(fetch_status().reason(), HasSubstr("lost the completion"));
      cluster.replace_coordinator();
    }
    EXPECT_FALSE(has_run_tasks());
  }

  void expect_decommissioning_to_wait_for_holders() {
    ClientRequest request;
    request.set_action(ACTION_DECOMMISSION);
    request.set_node(get_running_node().info.address());
    cluster.call_coordinator(request);
    cluster.run_for(100);
    EXPECT_EQ(cluster.call_coordinator(request).node().state(), NODE_DECOMMISSIONING);
    expect_confirmed_result_after_restart();
    cluster.run_for(100);
    EXPECT_EQ(cluster.call_coordinator(request).node().state(), NODE_DECOMMISSIONED);
  }
};

TEST_F(LateSegmentTest, JobWithOtherCommitsStallsUntilTheResultIsReachable) {
  restore_other_commits();
  expect_stall();
  expect_decommissioning_to_wait_for_holders();
}

TEST_F(LateSegmentTest, JobStallsIfRepairHasMovedTheSegmentToAnUnlistedNode) {
  restore_other_commits();
  SimulatedNode& new_holder = cluster.add_node("new-machine");
  new_holder.is_dead = true;
  for (const std::string& address : stopped_nodes) {
    new_holder.blobs.merge(cluster.get_node(address).blobs);
    new_holder.manifest_contents.merge(cluster.get_node(address).manifest_contents);
    cluster.restart_node(address, /*is_wiped=*/true);
  }
  stopped_nodes = {new_holder.info.address()};
  expect_stall();
  expect_confirmed_result_after_restart();
}

TEST_F(LateSegmentTest, DecommissioningWaitsForTheFirstOfTwoRuns) {
  job.call_action(ACTION_SUBMIT);
  snapshot = cluster.take_metadata_snapshot();
  complete_job_and_stop_segment_holders();
  // The job runs again on nodes that have neither the first manifest nor its log entry.
  std::vector<std::string> informed_nodes;
  for (auto& [address, node] : cluster.get_nodes()) {
    if (!std::exchange(node.is_dead, true)) informed_nodes.push_back(address);
  }
  for (int index = 0; index < 3; ++index)
    cluster.add_node(cluster.get_nodes().begin()->second.info.machine());
  cluster.restore_metadata(snapshot);
  JobClient(cluster).expect_exact_completion();
  for (const std::string& address : informed_nodes) cluster.restart_node(address);
  cluster.run_for(30);
  ASSERT_NE(list_segment_ids(), confirmed_segment_ids);
  expect_decommissioning_to_wait_for_holders();
}

TEST_F(JobManifestTest, JobDoesNotRunWhileItsNewerManifestIsUnreadable) {
  const auto snapshot = complete_job_and_stop_manifest_holders();
  std::map<std::string, std::map<std::string, std::string>> contents_by_node;
  for (const std::string& address : stopped_nodes) {
    cluster.restart_node(address);
    contents_by_node[address].swap(cluster.get_node(address).manifest_contents);
  }
  cluster.restore_metadata(snapshot);
  cluster.run_for(100);
  EXPECT_EQ(fetch_status().state(), JOB_STALLED);
  for (auto& [address, contents] : contents_by_node)
    cluster.get_node(address).manifest_contents.merge(contents);
  expect_confirmed_result_after_restart();
  EXPECT_FALSE(has_run_tasks());
}

}  // namespace
}  // namespace roundtrip
