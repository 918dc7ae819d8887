// The reports on which an operator removes a disk, and the repair behind them.
#include <gmock/gmock.h>

#include "storage/blob_id.h"
#include "unit/cluster/job_client.h"

namespace roundtrip {
namespace {

using testing::HasSubstr;

// Long enough for an audit, and for the job to leave memory after it.
constexpr double kUnloadSeconds = 70;

std::string get_address(size_t index) { return fmt::format("node-{:03}:1", index); }

class ReplicaSafetyTest : public testing::Test {
 protected:
  void start_cluster(size_t node_count, size_t machine_count) { cluster.emplace(node_count, machine_count); }
  SimulatedNode& get_node(size_t index) { return cluster->get_node(get_address(index)); }

  JobClient& submit_job() {
    JobClient& job = jobs.emplace_back(*cluster, fmt::format("job-{}", jobs.size()));
    job.call_action(ACTION_SUBMIT);
    return job;
  }
  std::string run_job() {
    JobClient& job = submit_job();
    job.expect_exact_completion();
    return job.fetch_status().job_id();
  }
  // The job stays in ingest.
  void submit_endless_job() {
    for (auto& [address, node] : cluster->get_nodes()) node.task_delay_seconds = 1e6;
    submit_job();
  }

  ClusterStatus fetch_cluster_status() {
    ClientRequest request;
    request.set_action(ACTION_GET_CLUSTER);
    return cluster->call_coordinator(request).cluster();
  }
  bool wait_until_replicated(double timeout_seconds = 180) {
    return cluster->run_until([&] { return fetch_cluster_status().under_replicated_blob_count() == 0; },
                              timeout_seconds);
  }
  NodeState decommission_node(size_t index) {
    ClientRequest request;
    request.set_action(ACTION_DECOMMISSION);
    request.set_node(get_address(index));
    return cluster->call_coordinator(request).node().state();
  }
  bool wait_until_decommissioned(size_t index, double timeout_seconds = 180) {
    return cluster->run_until([&] { return decommission_node(index) == NODE_DECOMMISSIONED; },
                              timeout_seconds);
  }

  // Over the job's blobs that any node has, counting the copies on responsive nodes other than `excluded`.
  size_t count_copies_min(const std::string& job_id, const std::set<size_t>& excluded = {}) {
    std::map<std::string, size_t> count_by_id;
    for (size_t index = 0; index < cluster->get_nodes().size(); ++index) {
      for (const auto& [id, starts] : get_node(index).blobs) {
        if (get_job_prefix(id) == job_id)
          count_by_id[id] += get_node(index).is_responsive() && !excluded.contains(index);
      }
    }
    return std::ranges::min(std::views::values(count_by_id));
  }

  std::optional<SimulatedCluster> cluster;
  std::deque<JobClient> jobs;
};

TEST_F(ReplicaSafetyTest, StatusNeverCountsANodeThatHasStopped) {
  for (bool SimulatedNode::* fault : {&SimulatedNode::is_dead, &SimulatedNode::is_silent}) {
    start_cluster(5, 5);
    run_job();
    ASSERT_TRUE(wait_until_replicated());
    get_node(3).*fault = true;
    const ClusterStatus status = fetch_cluster_status();
    EXPECT_EQ(status.nodes(3).state(), NODE_DOWN);
    EXPECT_EQ(status.nodes(4).state(), NODE_UP);
    EXPECT_GT(status.under_replicated_blob_count(), 0);
  }
}

TEST_F(ReplicaSafetyTest, StatusDoesNotCountNodesWhosePingsAreLate) {
  start_cluster(5, 5);
  run_job();
  ASSERT_TRUE(wait_until_decommissioned(3) && wait_until_replicated());
  cluster->ping_delay_seconds = 8;
  const ClusterStatus status = fetch_cluster_status();
  EXPECT_EQ(status.nodes(0).state(), NODE_DOWN);
  EXPECT_EQ(status.nodes(3).state(), NODE_DECOMMISSIONING);
  EXPECT_GT(status.under_replicated_blob_count(), 0);
}

TEST_F(ReplicaSafetyTest, NodeThatSendsHeartbeatsButAnswersNoCallIsNoReplica) {
  start_cluster(5, 5);
  const std::string job_id = run_job();
  ASSERT_TRUE(wait_until_replicated());
  get_node(3).refuses_commands = true;
  cluster->run_for(90);
  EXPECT_EQ(count_copies_min(job_id, {3}), 3);
  const NodeStatus node = fetch_cluster_status().nodes(3);
  EXPECT_EQ(node.state(), NODE_DOWN);
  EXPECT_THAT(node.warning(), HasSubstr("answers no call"));
  get_node(3).refuses_commands = false;
  cluster->run_for(1);
  EXPECT_EQ(fetch_cluster_status().nodes(3).state(), NODE_UP);
}

TEST_F(ReplicaSafetyTest, NodesAreNotDecommissionedBeforeAJobThatWasJustLoadedIsCopied) {
  start_cluster(7, 7);
  const std::string job_id = run_job();
  run_job();
  cluster->run_for(kUnloadSeconds);
  jobs.back().call_action(ACTION_DELETE);
  submit_endless_job();
  cluster->run_for(5);
  jobs.back().call_action(ACTION_CANCEL);
  // The attempts that are open at this moment would hide the gap.
  for (const size_t index : {3, 4, 5}) decommission_node(index);
  submit_endless_job();
  ASSERT_TRUE(wait_until_decommissioned(3) && wait_until_decommissioned(4) && wait_until_decommissioned(5));
  EXPECT_GE(count_copies_min(job_id, {3, 4, 5}), 2);
}

TEST_F(ReplicaSafetyTest, NodeThatHasNotReportedMayHoldRepairedCopies) {
  start_cluster(2, 2);
  const std::string job_id = run_job();
  cluster->add_node("machine-1");
  cluster->add_node("machine-1").is_disk_full = true;
  cluster->run_for(1);
  ASSERT_TRUE(wait_until_decommissioned(1));
  get_node(1).is_dead = true;
  decommission_node(2);
  get_node(2).is_dead = true;
  cluster->replace_coordinator();
  EXPECT_FALSE(wait_until_decommissioned(2, 30));
  get_node(2).is_dead = get_node(3).is_disk_full = false;
  ASSERT_TRUE(wait_until_decommissioned(2));
  EXPECT_EQ(count_copies_min(job_id, {2}), 2);
}

TEST_F(ReplicaSafetyTest, NodeIsNotDecommissionedWhileARunOfAnEarlierEpochMayCommitItsBlobs) {
  start_cluster(6, 6);
  submit_endless_job();
  cluster->run_for(2);
  decommission_node(3);
  cluster->replace_coordinator();
  EXPECT_FALSE(wait_until_decommissioned(3, 30));
  jobs.back().call_action(ACTION_CANCEL);
  EXPECT_TRUE(wait_until_decommissioned(3));
}

TEST_F(ReplicaSafetyTest, LostMetadataIsNoEvidenceOfReplication) {
  start_cluster(4, 4);
  run_job();
  ASSERT_TRUE(wait_until_replicated());
  get_node(3).is_dead = true;
  get_node(2).blobs.clear();
  cluster->lose_metadata();
  cluster->run_for(1);
  EXPECT_GT(fetch_cluster_status().under_replicated_blob_count(), 0);
}

TEST_F(ReplicaSafetyTest, FullDiskDelaysNeitherDecommissioningNorArchiving) {
  start_cluster(5, 5);
  get_node(4).is_disk_full = true;
  cluster->run_for(1);
  run_job();
  run_job();
  EXPECT_TRUE(wait_until_replicated());
  cluster->run_for(5);
  EXPECT_EQ(jobs.front().fetch_status().partitions_size(), 0) << "the job is archived";
  EXPECT_TRUE(wait_until_decommissioned(3));
  EXPECT_TRUE(wait_until_replicated());
}

TEST_F(ReplicaSafetyTest, OpenJobDoesNotPostponeTheThirdCopyOfEarlierJobs) {
  start_cluster(6, 6);
  JobClient& earlier = submit_job();
  ASSERT_TRUE(earlier.wait_for_phase(PHASE_SEARCH));
  submit_endless_job();
  earlier.expect_exact_completion();
  cluster->run_for(20);
  EXPECT_EQ(count_copies_min(earlier.fetch_status().job_id()), 3);
  EXPECT_EQ(jobs.back().fetch_status().phase(), PHASE_INGEST);
}

TEST_F(ReplicaSafetyTest, BlobsWithoutAReadableSourceDelayNoOthers) {
  for (const bool is_stopped : {false, true}) {
    start_cluster(6, 2);  // two copies
    JobClient job(*cluster);
    job.spec.set_range_count(1000);
    job.call_action(ACTION_SUBMIT);
    job.expect_exact_completion();
    cluster->run_for(5);
    // One pair of holders, and one holder of another pair.
    const std::vector<size_t> failed_indexes = {0, 1, 2};
    for (const size_t index : failed_indexes) get_node(index).disk_fault = "the data disk has failed";
    cluster->run_for(0.3);
    for (const size_t index : failed_indexes) get_node(index).is_dead = is_stopped;
    cluster->run_for(5);
    size_t single_copy_count = 0;
    for (auto [id, nodes] : list_copies(*cluster)) {
      for (const size_t index : failed_indexes) nodes.erase(get_address(index));
      single_copy_count += nodes.size() == 1;
    }
    EXPECT_EQ(single_copy_count, 0);
    EXPECT_GT(fetch_cluster_status().unreachable_blob_count(), 0);
  }
}

TEST_F(ReplicaSafetyTest, BlobsWithoutATargetDelayNoOthers) {
  constexpr int kLargeBlobCount = 30000;
  start_cluster(2, 2);
  CoordinatorContext context(cluster->get_environment(), {}, 2);
  for (const auto& [address, node] : cluster->get_nodes()) {
    const NodeIndex index = context.membership.find_or_add_node(address);
    context.membership.record_heartbeat(index, node.info);
    context.membership[index].load.set_available_disk_bytes(100 << 20);
  }
  BlobRef blob;
  blob.add_replicas(get_address(0));
  for (int index = 0; index <= kLargeBlobCount; ++index) {
    blob.set_id(fmt::format("job/e1/segment-{:05}", index));
    blob.set_size(index < kLargeBlobCount ? 200 << 20 : 1);
    context.catalog.commit_blob(blob, BlobKind::kSegment);
  }
  Repairer repairer(context);
  for (int count = 0; count < kLargeBlobCount; ++count) repairer.repair_blobs();
  ASSERT_FALSE(cluster->sent_commands.empty());
  EXPECT_EQ(cluster->sent_commands.back().second.copy_blob().id(), blob.id());
}

TEST_F(ReplicaSafetyTest, TargetThatCannotReachTheSourceIsReplaced) {
  for (const size_t dead_index : {1, 2, 4, 5}) {
    start_cluster(6, 1);
    const std::string job_id = run_job();
    cluster->run_for(5);
    for (const size_t index : {0, 1, 2, 4, 5}) get_node(3).cut_peers.insert(get_address(index));
    get_node(dead_index).is_dead = true;
    cluster->run_for(ReplicationPolicy::kReplacementDelaySeconds + 15);
    EXPECT_EQ(count_copies_min(job_id), 3);
  }
}

TEST_F(ReplicaSafetyTest, DroppedCopyThatRepairHadMadeIsTriedUntilItIsReadable) {
  start_cluster(2, 2);
  run_job();
  cluster->add_node("machine-1");
  ASSERT_TRUE(cluster->run_until([&] { return fetch_cluster_status().nodes_size() == 3; }));
  ASSERT_TRUE(wait_until_decommissioned(1));
  get_node(1).is_dead = true;
  const std::string id = jobs.back().fetch_results().ranges(0).segments(0).blob().id();
  get_node(0).blobs.erase(id);
  get_node(2).dropped_blobs.insert(get_node(2).blobs.extract(id));
  get_node(2).disk_fault = "the data disk has failed";
  cluster->replace_coordinator();
  cluster->run_for(100);
  EXPECT_FALSE(list_copies(*cluster).contains(id));
  get_node(2).disk_fault.clear();
  EXPECT_TRUE(wait_until_replicated());
  jobs.back().expect_exact_results();
}

TEST_F(ReplicaSafetyTest, ArchivedJobIsRepairedSoonAfterALongLackOfSpace) {
  start_cluster(4, 2);
  const std::string job_id = run_job();
  run_job();
  cluster->run_for(kUnloadSeconds);
  get_node(1).is_disk_full = true;
  get_node(3).is_dead = true;
  cluster->run_for(2000);
  ASSERT_EQ(count_copies_min(job_id), 1);
  get_node(1).is_disk_full = false;
  cluster->run_for(70);
  EXPECT_EQ(count_copies_min(job_id), 2);
}

}  // namespace
}  // namespace roundtrip
