// Compacted task commits and archived jobs. SimulatedCluster lowers the limits, so every other test of the
// coordinator compacts too.
#include <gmock/gmock.h>

#include "cluster/inventory_group.h"
#include "unit/cluster/random_faults.h"
#include "unit/support/error_code.h"

namespace roundtrip {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

// Long enough for an audit, and for the job to leave memory after it.
constexpr double kUnloadSeconds = 70;

class JobHistoryTest : public testing::TestWithParam<size_t> {
 protected:
  JobClient& run_job() {
    JobClient& job = jobs.emplace_back(cluster, fmt::format("night-{}", jobs.size()));
    job.call_action(ACTION_SUBMIT);
    job.expect_exact_completion();
    return job;
  }

  // The coordinator then has only its record.
  JobClient& run_and_archive_job() {
    JobClient& job = run_job();
    run_job();
    cluster.run_for(kUnloadSeconds);
    EXPECT_TRUE(read_record(job).has_archive());
    return job;
  }

  JobRecord read_record(JobClient& job) {
    const KeyValue entry = cluster.read_entries(get_record_key(job.fetch_status().job_id())).at(0);
    return parse_record<JobRecord>(entry.key, entry.value);
  }

  std::map<std::string, std::set<std::string>> list_job_copies(const std::string& job_id) {
    auto copies = list_copies(cluster);
    std::erase_if(copies, [&](const auto& entry) { return !entry.first.starts_with(job_id); });
    return copies;
  }

  uint64_t fetch_under_replicated_count() {
    ClientRequest request;
    request.set_action(ACTION_GET_CLUSTER);
    return cluster.call_coordinator(request).cluster().under_replicated_blob_count();
  }

  bool has_read_manifest() const {
    return std::ranges::any_of(cluster.sent_commands,
                               [](const auto& sent) { return sent.second.has_read_local_blob(); });
  }

  // The parameter is the machine count.
  SimulatedCluster cluster{8, GetParam(), GetParam()};
  std::deque<JobClient> jobs;
};

INSTANTIATE_TEST_SUITE_P(MachineCounts, JobHistoryTest, testing::Values(1, 8));

TEST_P(JobHistoryTest, SuccessorAnswersAndSearchesBeforeItHasReadTheBatches) {
  JobClient job(cluster);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_until([](const JobStatus& status) { return status.finished_range_count() > 30; }));
  const JobStatus before = job.fetch_status();
  EXPECT_LT(cluster.read_entries(get_task_prefix(before.job_id())).size(), 20);
  cluster.history_read_seconds = 30;
  cluster.replace_coordinator();
  ASSERT_TRUE(job.wait_until(
      [](const JobStatus& status) { return status.finished_range_count() == status.range_count(); }, 10));
  cluster.run_for(5);
  EXPECT_EQ(job.fetch_status().state(), JOB_RUNNING)
      << "the holders of the earlier segments are not known yet";
  job.expect_exact_completion();
}

TEST_P(JobHistoryTest, CompactionSurvivesAFailureAfterEachOfItsTransactions) {
  JobClient job(cluster);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(PHASE_SEARCH));
  for (size_t count = 0; count <= 4; ++count) {
    cluster.stall_metadata_at("history_write", count);
    cluster.run_for(1.5);
    ASSERT_TRUE(cluster.is_metadata_stalled());
    cluster.set_metadata_stalled(false);
    cluster.replace_coordinator();
    job.fetch_status();
    job.expect_exact_results();
  }
  job.expect_exact_completion();
}

TEST_P(JobHistoryTest, UncommittedBlobsOfAnArchivedJobAreDeletedWhenTheLastNodeReturns) {
  const std::string absent_address = cluster.get_nodes().rbegin()->first;
  cluster.get_node(absent_address).is_dead = true;
  cluster.run_for(5);
  JobClient& job = run_job();
  const std::string job_id = job.fetch_status().job_id();
  const std::string uncommitted_id = job_id + "/e1-1-abc/segment-0";
  cluster.get_nodes().begin()->second.blobs[uncommitted_id];
  run_job();
  cluster.run_for(2 * kUnloadSeconds);
  ASSERT_TRUE(read_record(job).has_archive());
  cluster.replace_coordinator();
  cluster.sent_commands.clear();
  cluster.run_for(kUnloadSeconds);
  EXPECT_FALSE(has_read_manifest());
  ASSERT_TRUE(list_job_copies(job_id).contains(uncommitted_id));

  cluster.restart_node(absent_address);
  cluster.run_for(10);
  EXPECT_FALSE(list_job_copies(job_id).contains(uncommitted_id));
  job.expect_exact_results();
}

TEST_P(JobHistoryTest, ArchivedJobIsOneRecordAndOneDigestPerNode) {
  JobClient& job = run_job();
  JobStatus expected = job.fetch_status();
  run_job();
  cluster.run_for(kUnloadSeconds);
  const std::string job_id = expected.job_id();
  EXPECT_THAT(cluster.read_entries(std::string(kJobKeyPrefix) + job_id), SizeIs(1));
  EXPECT_THAT(cluster.read_entries(get_history_prefix(job_id)), IsEmpty());
  EXPECT_THAT(list_copies(cluster).at(read_record(job).manifest().id()), SizeIs(5));

  cluster.replace_coordinator();
  cluster.sent_commands.clear();
  cluster.run_for(5);
  expected.clear_partitions();
  expected.clear_node_usage();
  expected.set_epoch(expected.epoch() + 1);
  EXPECT_EQ(job.fetch_status().DebugString(), expected.DebugString());
  EXPECT_EQ(fetch_under_replicated_count(), 0);
  EXPECT_FALSE(has_read_manifest());
  for (auto [address, node] : cluster.get_nodes()) {
    node.needs_full_inventory = true;
    const InventoryUpdate inventory = cluster.make_heartbeat(node).inventory();
    EXPECT_TRUE(inventory.digest_by_job().contains(job_id));
    for (const std::string& id : inventory.added())
      EXPECT_TRUE(!id.starts_with(job_id) || is_manifest_id(id)) << id;
  }

  EXPECT_EQ(job.call_action(ACTION_SUBMIT).status().job_id(), job_id);
  cluster.run_for(kUnloadSeconds);
  EXPECT_GT(job.call_action(ACTION_GET_COMPONENTS).results().component_table_size(), 0);
  cluster.run_for(kUnloadSeconds);
  job.expect_exact_results();
}

TEST_P(JobHistoryTest, ArchivedJobSurvivesTheLossOfEveryDiskInTurn) {
  JobClient& job = run_and_archive_job();
  for (const auto& [address, node] : cluster.get_nodes()) {
    cluster.replace_coordinator();
    cluster.restart_node(address, /*is_wiped=*/true);
    EXPECT_GT(fetch_under_replicated_count(), 0);
    ASSERT_TRUE(cluster.run_until([&] { return fetch_under_replicated_count() == 0; }, 20));
  }
  cluster.replace_coordinator();
  job.expect_exact_results();
}

TEST_P(JobHistoryTest, NodeIsDrainedOnlyAfterTheBlobsOfArchivedJobs) {
  JobClient& job = run_and_archive_job();
  ClientRequest request;
  request.set_action(ACTION_DECOMMISSION);
  request.set_node(cluster.get_nodes().begin()->first);
  JobClient(cluster, jobs.back().spec.name()).call_action(ACTION_DELETE);
  cluster.run_for(5);
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.call_coordinator(request).node().state() == NODE_DECOMMISSIONED; }));
  cluster.get_node(request.node()).is_dead = true;
  for (const auto& [id, nodes] : list_job_copies(job.fetch_status().job_id()))
    EXPECT_GE(nodes.size(), 3) << id;
  cluster.run_for(kUnloadSeconds);
  cluster.replace_coordinator();
  cluster.run_for(1);
  EXPECT_EQ(cluster.call_coordinator(request).node().state(), NODE_DECOMMISSIONED);
}

TEST_P(JobHistoryTest, UnreachableManifestFailsReadsVisiblyAndDeletesNothing) {
  JobClient& job = run_and_archive_job();
  const std::set<std::string> holders = list_copies(cluster).at(read_record(job).manifest().id());
  for (const std::string& address : holders) cluster.get_node(address).is_dead = true;
  cluster.run_for(10);
  EXPECT_EQ(job.fetch_status().state(), JOB_COMPLETE);
  EXPECT_EQ(catch_error_code([&] { job.fetch_results(); }), ErrorCode::kUnavailable);
  cluster.run_for(10);
  cluster.restart_node(*holders.begin());
  cluster.run_for(1);
  EXPECT_GT(job.fetch_results().ranges_size(), 0);
  remove_faults(cluster);
  cluster.run_for(1);
  job.expect_exact_results();
}

TEST_P(JobHistoryTest, DeletesAnArchivedJobWithoutLoadingIt) {
  JobClient& job = run_and_archive_job();
  const std::string job_id = job.fetch_status().job_id();
  cluster.get_nodes().begin()->second.is_dead = true;
  cluster.sent_commands.clear();
  job.call_action(ACTION_DELETE);
  cluster.replace_coordinator();
  remove_faults(cluster);
  cluster.run_for(5);
  EXPECT_THAT(list_job_copies(job_id), IsEmpty());
  EXPECT_FALSE(has_read_manifest());
}

TEST_P(JobHistoryTest, RebuildsArchivedJobsWhenTheMetadataIsLost) {
  run_job();
  run_and_archive_job();
  cluster.lose_metadata();
  for (JobClient& job : jobs) job.expect_exact_completion();
  cluster.run_for(kUnloadSeconds);
  cluster.replace_coordinator();
  EXPECT_EQ(std::ranges::count_if(jobs, [&](JobClient& job) { return read_record(job).has_archive(); }), 2);
  for (JobClient& job : jobs) job.expect_exact_completion();
}

TEST_P(JobHistoryTest, ImportedJobKeepsTheRangesThatItPlansBeforeItIsLoaded) {
  JobClient job(cluster);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_for_phase(PHASE_PARTITION));
  job.call_action(ACTION_CANCEL);
  cluster.run_for(2);
  cluster.lose_metadata();
  cluster.run_for(4.5);
  // The node stays up, but does not list the job's blobs.
  SimulatedNode& node = cluster.get_nodes().begin()->second;
  node.are_heartbeats_delayed = true;
  job.call_action(ACTION_RESUME);
  ASSERT_TRUE(job.wait_until([](const JobStatus& status) { return status.phase() == PHASE_SEARCH; }));
  node.are_heartbeats_delayed = false;
  job.expect_exact_completion();
}

TEST_P(JobHistoryTest, OpensAnArchivedJobWhoseManifestOlderMetadataHasReplaced) {
  JobClient job(cluster);
  job.call_action(ACTION_SUBMIT);
  cluster.stall_metadata_at("manifest_commit", 0);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_metadata_stalled(); }));
  const auto without_manifest = cluster.take_metadata_snapshot();
  cluster.set_metadata_stalled(false);
  run_job();
  cluster.run_for(10);
  const std::string manifest_id = read_record(job).manifest().id();
  const auto archived = cluster.take_metadata_snapshot();

  cluster.restore_metadata(without_manifest);
  cluster.run_for(10);
  ASSERT_FALSE(list_copies(cluster).contains(manifest_id));
  cluster.restore_metadata(archived);
  job.expect_exact_completion();
  cluster.run_for(10);
  EXPECT_THAT(list_copies(cluster).at(read_record(job).manifest().id()), SizeIs(5));
}

TEST_P(JobHistoryTest, JobsStayExactWhenTheyAreArchivedUnderRandomFaults) {
  std::mt19937_64 random(GetParam());
  for (uint64_t night = 0; night < 8; ++night) {
    JobClient& job = jobs.emplace_back(cluster, fmt::format("night-{}", night));
    submit_seeded_job(job, night);
    for (int step = 0; step < 20; ++step) {
      inject_random_fault(cluster, random);
      cluster.run_for(static_cast<double>(random() % 100) / 100);
      ClientRequest read;
      read.set_action(ACTION_GET_RESULTS);
      read.set_job_name(jobs[random() % jobs.size()].spec.name());
      cluster.send_request(read);
    }
    remove_faults(cluster);
    job.expect_exact_completion();
  }
  ASSERT_TRUE(cluster.run_until([&] { return fetch_under_replicated_count() == 0; }));
  cluster.replace_coordinator();
  EXPECT_TRUE(read_record(jobs.front()).has_archive());
  for (JobClient& job : jobs) job.expect_exact_completion();
}

// The first three of 16 nodes are seeds. With three machines, each seed shares one with workers.
class ArchiveSeedTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    for (auto& [address, node] : cluster.get_nodes()) {
      (seeds.size() < 3 ? seeds : workers).push_back(address);
      node.info.set_is_metadata_member(workers.empty());
      cluster.restart_node(address);
    }
    cluster.run_for(1);
  }

  void run_and_archive_job() {
    JobClient later_job(cluster, "later");
    for (JobClient* client : {&job, &later_job}) {
      client->call_action(ACTION_SUBMIT);
      client->expect_exact_completion();
    }
    cluster.run_for(kUnloadSeconds);
  }

  std::set<std::string> list_holders() {
    const KeyValue entry = cluster.read_entries(get_record_key(job.fetch_status().job_id())).at(0);
    const auto record = parse_record<JobRecord>(entry.key, entry.value);
    EXPECT_TRUE(record.has_archive());
    return list_copies(cluster)[record.manifest().id()];
  }

  void expect_all_copies() {
    const std::set<std::string> holders = list_holders();
    EXPECT_THAT(holders, testing::IsSupersetOf(seeds));
    EXPECT_THAT(holders, SizeIs(seeds.size() + std::min<size_t>(GetParam(), 5)));
  }

  SimulatedCluster cluster{16, GetParam()};
  JobClient job{cluster};
  std::vector<std::string> seeds;
  std::vector<std::string> workers;
};

INSTANTIATE_TEST_SUITE_P(MachineCounts, ArchiveSeedTest, testing::Values(3, 16));

TEST_P(ArchiveSeedTest, JobSurvivesTheLossOfEveryHolderButAMajorityOfTheSeeds) {
  run_and_archive_job();
  std::set<std::string> holders = list_holders();
  for (const size_t index : {1, 2}) holders.erase(seeds[index]);
  for (const std::string& address : holders) cluster.restart_node(address, /*is_wiped=*/true);
  cluster.replace_coordinator();
  cluster.run_for(kUnloadSeconds);
  job.expect_exact_results();
  expect_all_copies();
}

TEST_P(ArchiveSeedTest, CopiesNeitherGrowNorMoveToTheSeeds) {
  run_and_archive_job();
  for (const auto& [address, node] : cluster.get_nodes()) {
    expect_all_copies();
    cluster.restart_node(address, /*is_wiped=*/true);
    cluster.replace_coordinator();
    cluster.run_for(20);
  }
}

TEST_P(ArchiveSeedTest, OutageOfASeedWithOnlyTheManifestStartsNoAudit) {
  cluster.get_node(seeds[2]).is_dead = true;
  cluster.run_for(5);
  run_and_archive_job();
  cluster.restart_node(seeds[2]);
  cluster.run_for(2 * kUnloadSeconds);
  expect_all_copies();
  const auto read_record = [&] {
    return cluster.read_entries(get_record_key(job.fetch_status().job_id())).at(0).value;
  };
  const std::string record = read_record();
  cluster.get_node(seeds[2]).is_dead = true;
  cluster.run_for(kUnloadSeconds);
  EXPECT_TRUE(read_record() == record);
}

TEST_P(ArchiveSeedTest, SeedThatIsDownOrFullDoesNotDelayTheArchive) {
  cluster.get_node(seeds[0]).is_dead = true;
  cluster.get_node(seeds[1]).is_disk_full = true;
  cluster.run_for(5);
  run_and_archive_job();
  EXPECT_THAT(list_holders(), testing::Contains(seeds[2]));
  remove_faults(cluster);
  cluster.get_node(seeds[1]).is_disk_full = false;
  cluster.run_for(20);
  EXPECT_THAT(list_holders(), testing::IsSupersetOf(seeds));
}

}  // namespace
}  // namespace roundtrip
