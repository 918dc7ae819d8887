// A complete job keeps its name while the metadata lacks it and no manifest is reachable.
#include <gmock/gmock.h>

#include "base/catch_error.h"
#include "cluster/inventory_group.h"
#include "cluster/job_spec.h"
#include "metadata/term_succession.h"
#include "unit/cluster/job_client.h"
#include "unit/support/error_code.h"

namespace roundtrip {
namespace {

class LostNameTest : public testing::Test {
 protected:
  using Blobs = decltype(SimulatedNode::blobs);

  std::string run_job(const std::string& name = "job") {
    JobClient client(cluster, name);
    client.call_action(ACTION_SUBMIT);
    client.expect_exact_completion();
    cluster.run_for(5);
    return client.fetch_status().job_id();
  }

  std::string fetch_job_id(const std::string& name = "job") {
    return JobClient(cluster, name).fetch_status().job_id();
  }

  std::optional<ErrorCode> try_action(ClientAction action) {
    return catch_error_code([&] { JobClient(cluster).call_action(action); });
  }

  void hide_blobs(const std::string& job_id) {
    for (auto& [address, node] : cluster.get_nodes()) {
      for (const auto& [id, starts] : Blobs(node.blobs)) {
        if (get_job_prefix(id) == job_id) hidden_blobs[job_id][address].insert(node.blobs.extract(id));
      }
    }
  }

  void restore_blobs(const std::string& job_id) {
    for (auto& [address, blobs] : hidden_blobs[job_id]) cluster.get_node(address).blobs.merge(blobs);
    cluster.run_for(20);
  }

  void lose_metadata(bool clears_logs) {
    for (auto& [address, node] : cluster.get_nodes()) {
      if (!clears_logs) continue;
      node.clear_job_log();
    }
    cluster.lose_metadata();
    cluster.run_for(40);
  }

  // Returns the ID of a complete job that neither the metadata nor any node knows.
  std::string run_and_lose_job() {
    std::string job_id = run_job();
    hide_blobs(job_id);
    lose_metadata(/*clears_logs=*/true);
    return job_id;
  }

  SimulatedCluster cluster{6};
  std::map<std::string, std::map<std::string, Blobs>> hidden_blobs;  // by job ID and address
};

TEST_F(LostNameTest, NameStaysTakenWhileOneNodeRemembersIt) {
  const std::string job_id = run_job();
  hide_blobs(job_id);
  const std::string witness = cluster.get_nodes().begin()->first;
  for (auto& [address, node] : cluster.get_nodes()) {
    if (address != witness) node.clear_job_log();
  }
  lose_metadata(/*clears_logs=*/false);
  cluster.get_node(witness).is_dead = true;
  cluster.replace_coordinator();
  cluster.run_for(600);
  for (const ClientAction action : {ACTION_SUBMIT, ACTION_GET_STATUS, ACTION_CANCEL, ACTION_RESUME})
    EXPECT_EQ(try_action(action), ErrorCode::kUnavailable);
  run_job("other");
  cluster.restart_node(witness);
  restore_blobs(job_id);
  EXPECT_EQ(JobClient(cluster).call_action(ACTION_SUBMIT).status().job_id(), job_id);
  JobClient(cluster).expect_exact_completion();
}

TEST_F(LostNameTest, MissingJobWhoseNameIsTakenIsDeletedByItsId) {
  const std::string job_id = run_job();
  const auto log = cluster.get_nodes().begin()->second.job_log.read_page("");
  hide_blobs(job_id);
  lose_metadata(/*clears_logs=*/true);
  const std::string second_job_id = run_job();
  cluster.get_nodes().begin()->second.job_log.add_entry(log.entries(0));
  cluster.restart_node(cluster.get_nodes().begin()->first);
  for (auto& [address, blobs] : hidden_blobs[job_id])
    std::erase_if(blobs, [](const auto& blob) { return is_manifest_id(blob.first); });
  restore_blobs(job_id);

  ClientRequest request;
  request.set_action(ACTION_DECOMMISSION);
  request.set_node(cluster.get_nodes().rbegin()->first);
  cluster.call_coordinator(request);
  cluster.run_for(30);
  EXPECT_THAT(cluster.call_coordinator(request).node().warning(), testing::HasSubstr("job '" + job_id + "'"));
  ClientRequest deletion;
  deletion.set_action(ACTION_DELETE);
  deletion.set_job_name(job_id);
  deletion.set_expected_version(JobClient(cluster, job_id).call_action(ACTION_GET_JOB_VERSION).version());
  cluster.call_coordinator(deletion);
  cluster.run_for(30);
  EXPECT_EQ(cluster.call_coordinator(request).node().state(), NODE_DECOMMISSIONED);
  EXPECT_EQ(fetch_job_id(), second_job_id);
}

TEST_F(LostNameTest, NodesKnowTheNameWhenTheJobIsReportedComplete) {
  JobClient(cluster).call_action(ACTION_SUBMIT);
  const JobStatus status = JobClient(cluster).call_action(ACTION_GET_STATUS, 300).status();
  ASSERT_EQ(status.state(), JOB_COMPLETE);
  for (const auto& [address, node] : cluster.get_nodes())
    EXPECT_TRUE(node.job_log.get_jobs().contains(status.job_id())) << address;
}

TEST_F(LostNameTest, ReplacedNodeLearnsTheNames) {
  const std::string job_id = run_job();
  const std::string address = cluster.get_nodes().begin()->first;
  cluster.restart_node(address, /*is_wiped=*/true);
  cluster.run_for(5);
  EXPECT_TRUE(cluster.get_node(address).job_log.get_jobs().contains(job_id));
}

TEST_F(LostNameTest, FirstSubmissionAfterTheOverrideWaitsForTheNodeThatReportedTheLoss) {
  const std::string job_id = run_job();
  auto snapshot = cluster.take_metadata_snapshot();
  // As RollbackGuard leaves the metadata of wiped seeds.
  NodeRecord reporter;
  reporter.mutable_info()->set_address(cluster.get_nodes().rbegin()->first);
  snapshot.entries = {
      {std::string(kNodeKeyPrefix) + reporter.info().address(), reporter.SerializeAsString()}};
  snapshot.term.set_epoch(snapshot.term.epoch() + kSkippedEpochCount);
  const std::string seed = cluster.get_nodes().begin()->first;
  cluster.restart_node(seed, /*is_wiped=*/true);
  for (auto& [address, node] : cluster.get_nodes()) node.is_silent = address != seed;
  cluster.restore_metadata(snapshot);
  ClientRequest request;
  request.set_action(ACTION_SUBMIT);
  *request.mutable_spec() = JobClient(cluster).spec;
  cluster.send_request(request);
  cluster.run_for(2);
  for (auto& [address, node] : cluster.get_nodes()) node.is_silent = false;
  cluster.run_for(20);
  EXPECT_EQ(JobClient(cluster).call_action(ACTION_LIST_JOBS).jobs().jobs_size(), 1);
  EXPECT_EQ(fetch_job_id(), job_id);
}

TEST_F(LostNameTest, SeedsWithRestoredDisksWaitForTheOnlyWorker) {
  const std::string worker = cluster.get_nodes().begin()->first;
  for (auto& [address, node] : cluster.get_nodes()) {
    node.info.set_is_metadata_member(address != worker);
    cluster.restart_node(address);
  }
  cluster.run_for(5);
  auto snapshot = cluster.take_metadata_snapshot();
  const std::string job_id = run_job();
  hide_blobs(job_id);
  for (auto& [address, node] : cluster.get_nodes()) node.clear_job_log();
  cluster.get_node(worker).is_dead = true;
  snapshot.term.set_epoch(snapshot.term.epoch() + kSkippedEpochCount);
  cluster.restore_metadata(snapshot);
  cluster.run_for(600);
  EXPECT_EQ(try_action(ACTION_SUBMIT), ErrorCode::kUnavailable);
  cluster.restart_node(worker);
  restore_blobs(job_id);
  EXPECT_EQ(JobClient(cluster).call_action(ACTION_SUBMIT).status().job_id(), job_id);
}

TEST_F(LostNameTest, DeletionOfAMissingJobFreesItsNamePermanently) {
  const std::string first_id = run_job();
  hide_blobs(first_id);
  lose_metadata(/*clears_logs=*/false);
  ClientRequest request;
  request.set_action(ACTION_DELETE);
  request.set_job_name("job");
  request.set_expected_version(JobClient(cluster).call_action(ACTION_GET_JOB_VERSION).version());
  cluster.call_coordinator(request);
  EXPECT_EQ(try_action(ACTION_GET_STATUS), ErrorCode::kNotFound);
  const std::string second_id = run_job();
  cluster.call_coordinator(request);
  lose_metadata(/*clears_logs=*/false);
  restore_blobs(first_id);
  EXPECT_EQ(fetch_job_id(), second_id);
  EXPECT_EQ(JobClient(cluster).call_action(ACTION_LIST_JOBS).jobs().jobs_size(), 1);
}

TEST_F(LostNameTest, NodeThatMissedADeletionDoesNotReserveTheName) {
  run_job();
  const std::string address = cluster.get_nodes().begin()->first;
  cluster.get_node(address).is_dead = true;
  JobClient(cluster).call_action(ACTION_DELETE);
  cluster.restart_node(address);
  lose_metadata(/*clears_logs=*/false);
  run_job();
}

TEST_F(LostNameTest, FirstCompleteJobTakesTheNameInEveryOrderOfImports) {
  std::vector<std::string> job_ids;
  for (int index = 0; index < 3; ++index) job_ids.push_back(run_and_lose_job());
  const auto original_blobs = hidden_blobs;
  for (std::vector<size_t> order = {0, 1, 2};;) {
    for (const size_t index : order) restore_blobs(job_ids[index]);
    for (int epoch = 0; epoch < 2; ++epoch) {
      EXPECT_EQ(fetch_job_id(), job_ids[0]) << testing::PrintToString(order);
      EXPECT_EQ(fetch_job_id("latest"), job_ids[0]);
      for (const size_t index : {1, 2}) EXPECT_EQ(fetch_job_id("job-" + job_ids[index]), job_ids[index]);
      cluster.replace_coordinator();
    }
    if (!std::ranges::next_permutation(order).found) break;
    for (const std::string& job_id : job_ids) hide_blobs(job_id);
    hidden_blobs = original_blobs;
    lose_metadata(/*clears_logs=*/true);
  }
}

TEST_F(LostNameTest, ArchivedLaterJobTakesTheNameAfterNoFurtherLoss) {
  const std::string first_id = run_and_lose_job();
  const std::string second_id = run_job();
  run_job("other");
  cluster.run_for(100);
  ASSERT_TRUE(JobClient(cluster).fetch_status().partitions().empty()) << "it must be archived";
  restore_blobs(first_id);
  lose_metadata(/*clears_logs=*/false);
  EXPECT_EQ(fetch_job_id(), first_id);
  // Nor does it displace the successor of the first job.
  JobClient(cluster).call_action(ACTION_DELETE);
  const std::string third_id = run_job();
  lose_metadata(/*clears_logs=*/false);
  EXPECT_EQ(fetch_job_id(), third_id);
  JobClient(cluster, "job-" + second_id).expect_exact_completion();
}

TEST_F(LostNameTest, OldDiskDoesNotUndoAnyNumberOfDeletions) {
  const std::string first_id = run_job();
  hide_blobs(first_id);
  for (int index = 0; index < 20; ++index) {
    JobClient(cluster).call_action(ACTION_DELETE);
    JobClient(cluster).call_action(ACTION_SUBMIT);
  }
  const std::string last_id = run_job();
  lose_metadata(/*clears_logs=*/true);
  restore_blobs(first_id);
  EXPECT_EQ(fetch_job_id(), last_id);
  EXPECT_EQ(fetch_job_id("job-" + first_id), first_id);
}

}  // namespace
}  // namespace roundtrip
