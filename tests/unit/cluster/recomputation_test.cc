// The coordinator after every copy of a blob has been destroyed.
#include <gmock/gmock.h>

#include "unit/cluster/job_client.h"
#include "unit/cluster/random_faults.h"

namespace roundtrip {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class RecomputationTest : public testing::Test {
 protected:
  void reach_phase(JobPhase phase) {
    job.call_action(ACTION_SUBMIT);
    ASSERT_TRUE(job.wait_for_phase(phase));
    cluster.sent_commands.clear();
  }

  // Restarts the holders of the blobs whose IDs end with `name` without those blobs. Returns the holders.
  std::set<std::string> destroy_blob(const std::string& name) {
    std::set<std::string> holders;
    for (auto& [address, node] : cluster.get_nodes()) {
      if (std::erase_if(node.blobs, [&](const auto& entry) { return entry.first.ends_with(name); }) > 0)
        holders.insert(address);
    }
    EXPECT_GE(holders.size(), 2) << name;
    for (const std::string& address : holders) cluster.restart_node(address);
    return holders;
  }

  // No node keeps the piece in memory either.
  void destroy_piece() {
    destroy_blob("piece-0");
    for (auto& [address, node] : cluster.get_nodes()) cluster.restart_node(address);
  }

  bool wait_for_reason(const std::string& text) {
    return job.wait_until([&](const JobStatus& status) {
      return status.state() == JOB_STALLED && status.reason().find(text) != std::string::npos;
    });
  }

  // The programs of the first three phases that have been started, without consecutive repetitions.
  std::vector<JobPhase> list_phase_programs() const {
    std::vector<JobPhase> programs;
    for (const auto& [address, command] : cluster.sent_commands) {
      if (command.has_run_task()) programs.push_back(get_task_phase(command.run_task()));
      if (command.has_run_workers() && command.run_workers().workers(0).has_scc())
        programs.push_back(PHASE_SCC);
    }
    programs.erase(std::unique(programs.begin(), programs.end()), programs.end());
    return programs;
  }

  // The disks hold exactly the results, each with its copies, and a later coordinator loads the same.
  void expect_only_results_remain() {
    cluster.replace_coordinator();
    cluster.run_for(10);
    job.expect_exact_completion();
    const ResultSnapshot results = job.fetch_results();
    std::set<std::string> expected_ids;
    for (const BlobRef& blob : results.component_table()) expected_ids.insert(blob.id());
    for (const BlobRef& blob : results.pieces()) expected_ids.insert(blob.id());
    std::set<std::string> ids;
    for (const auto& [id, holders] : list_copies(cluster)) {
      EXPECT_GE(holders.size(), 2) << id;
      if (id.find("/segment") == id.npos && id.find("/manifest") == id.npos) ids.insert(id);
    }
    EXPECT_EQ(ids, expected_ids);
  }

  SimulatedCluster cluster{8};
  JobClient job{cluster};
};

TEST_F(RecomputationTest, IngestsAgainAfterTheDisksOfAShardAreWiped) {
  reach_phase(PHASE_SCC);
  for (const std::string& address : destroy_blob("edges-1")) cluster.restart_node(address, true);
  ASSERT_TRUE(wait_for_reason("running the ingest phase again"));
  EXPECT_EQ(job.fetch_status().phase(), PHASE_SCC);
  job.expect_exact_completion();
  EXPECT_THAT(list_phase_programs(), ElementsAre(PHASE_INGEST, PHASE_SCC, PHASE_PARTITION));
  expect_only_results_remain();
}

TEST_F(RecomputationTest, NewShardsGetNewComponentIds) {
  reach_phase(PHASE_PARTITION);
  destroy_blob("accounts-1");
  job.expect_exact_completion();
  EXPECT_THAT(list_phase_programs(), ElementsAre(PHASE_INGEST, PHASE_SCC, PHASE_PARTITION));
  expect_only_results_remain();
}

TEST_F(RecomputationTest, StartsFromTheShardsIfTheyExist) {
  reach_phase(PHASE_PARTITION);
  destroy_blob("/ids-1");
  job.expect_exact_completion();
  EXPECT_THAT(list_phase_programs(), ElementsAre(PHASE_SCC, PHASE_PARTITION));
  expect_only_results_remain();
}

TEST_F(RecomputationTest, ReplacesOnlyTheDestroyedShardOfTheComponentTable) {
  reach_phase(PHASE_SEARCH);
  const ResultSnapshot before = job.fetch_results();
  destroy_blob("/table-1");
  job.expect_exact_completion();
  EXPECT_THAT(list_phase_programs(), ElementsAre(PHASE_INGEST, PHASE_SCC));
  const ResultSnapshot after = job.fetch_results();
  EXPECT_EQ(after.component_table(0).id(), before.component_table(0).id());
  EXPECT_NE(after.component_table(1).id(), before.component_table(1).id());
  EXPECT_EQ(after.pieces(0).id(), before.pieces(0).id());
  expect_only_results_remain();
}

TEST_F(RecomputationTest, RebuildsThePiecesOnALargerClusterAndKeepsTheFinishedRanges) {
  job.spec.set_partition_count(0);
  reach_phase(PHASE_SEARCH);
  const ResultSnapshot before = job.fetch_results();
  destroy_piece();
  for (int count = 0; count < 5; ++count) cluster.add_node("machine-0");
  ASSERT_TRUE(wait_for_reason("running the partition phase again"));
  EXPECT_THAT(job.fetch_status().missing_partitions(), ElementsAre(0));
  job.expect_exact_results();
  job.expect_exact_completion();
  const ResultSnapshot after = job.fetch_results();
  EXPECT_EQ(after.status().range_count(), before.status().range_count());
  EXPECT_EQ(after.ranges(before.ranges(0).index()).segments(0).blob().id(),
            before.ranges(0).segments(0).blob().id());
  expect_only_results_remain();
}

TEST_F(RecomputationTest, SurvivesCoordinatorFailuresAroundItsCommitAndTheLossOfTheMetadata) {
  reach_phase(PHASE_SEARCH);
  destroy_piece();
  ASSERT_TRUE(wait_for_reason("running the scc phase again"));
  cluster.replace_coordinator();
  ASSERT_TRUE(wait_for_reason("running the partition phase again"));
  cluster.set_metadata_stalled(true);
  cluster.run_for(2 * kSimulatedPhaseSeconds);  // the blobs are swapped, but only in memory
  cluster.replace_coordinator();
  cluster.set_metadata_stalled(false);
  ASSERT_TRUE(wait_for_reason("running the ingest phase again"));
  job.expect_exact_completion();
  expect_only_results_remain();
  cluster.lose_metadata();
  cluster.run_for(30);
  expect_only_results_remain();
}

TEST_F(RecomputationTest, WaitsForUnreachableHoldersUntilTheyAreDecommissioned) {
  reach_phase(PHASE_SCC);
  std::set<std::string> holders;
  for (const auto& [id, nodes] : list_copies(cluster)) {
    if (id.ends_with("edges-1")) holders = nodes;
  }
  for (const std::string& address : holders) cluster.get_node(address).is_dead = true;
  cluster.run_for(120);
  EXPECT_THAT(job.fetch_status().missing_nodes(), testing::UnorderedElementsAreArray(holders));
  EXPECT_THAT(list_phase_programs(), testing::Not(testing::Contains(PHASE_INGEST)));
  ClientRequest request;
  request.set_action(ACTION_DECOMMISSION);
  for (const std::string& address : holders) {
    request.set_node(address);
    cluster.call_coordinator(request);
  }
  job.expect_exact_completion();
}

TEST_F(RecomputationTest, WaitsForANodeThatHasNotReportedToThisCoordinator) {
  reach_phase(PHASE_SEARCH);
  const std::string absent_node = "node-007:1";
  destroy_piece();
  cluster.get_node(absent_node).is_dead = true;
  cluster.replace_coordinator();
  cluster.run_for(120);
  EXPECT_THAT(job.fetch_status().reason(), HasSubstr("start or decommission " + absent_node));
  EXPECT_THAT(job.fetch_status().missing_nodes(), ElementsAre(absent_node));
  EXPECT_THAT(list_phase_programs(), ElementsAre());
  cluster.restart_node(absent_node);
  job.expect_exact_completion();
}

TEST_F(RecomputationTest, EndsWhenACopyReappears) {
  reach_phase(PHASE_SEARCH);
  const ResultSnapshot before = job.fetch_results();
  destroy_piece();
  ASSERT_TRUE(wait_for_reason("running the ingest phase again"));
  cluster.get_node(before.pieces(0).replicas(0)).blobs[before.pieces(0).id()];
  job.expect_exact_completion();
  EXPECT_EQ(job.fetch_results().pieces(0).id(), before.pieces(0).id());
  expect_only_results_remain();
}

TEST_F(RecomputationTest, FinishesTheSearchWithoutTheInputAndResumesWhenItIsBack) {
  reach_phase(PHASE_SEARCH);
  cluster.ingest_error = Error(ErrorCode::kInvalidInput, "/input.csv does not exist");
  destroy_blob("/table-1");
  cluster.run_for(300);
  ASSERT_TRUE(wait_for_reason("no replica is reachable"));
  const JobStatus status = job.fetch_status();
  EXPECT_THAT(status.reason(), HasSubstr("recomputing them has failed: /input.csv does not exist"));
  EXPECT_EQ(status.error_code(), static_cast<uint32_t>(ErrorCode::kInvalidInput));
  EXPECT_THAT(status.missing_nodes(), ElementsAre());
  EXPECT_EQ(status.finished_range_count(), status.range_count());
  cluster.ingest_error.reset();
  job.expect_exact_completion();
}

TEST_F(RecomputationTest, RefusesOtherComponentsAndOtherRanks) {
  reach_phase(PHASE_SEARCH);
  destroy_piece();
  for (const auto& [digest, phase] :
       {std::pair(&cluster.component_digest, "scc"), std::pair(&cluster.edge_digest, "partition")}) {
    ++*digest;
    ASSERT_TRUE(wait_for_reason(fmt::format("the {} phase gave another result", phase)));
    cluster.sent_commands.clear();
    EXPECT_FALSE(job.wait_for_state(JOB_COMPLETE));
    EXPECT_THAT(list_phase_programs(), ElementsAre());
    job.expect_exact_results();
    --*digest;
    job.call_action(ACTION_CANCEL);
    job.call_action(ACTION_RESUME);
  }
  job.expect_exact_completion();
  expect_only_results_remain();
}

TEST_F(RecomputationTest, ReportsFullDisksAndResumes) {
  reach_phase(PHASE_SEARCH);
  destroy_piece();
  for (auto& [address, node] : cluster.get_nodes()) node.is_disk_full = true;
  ASSERT_TRUE(wait_for_reason("recomputing them has failed"));
  EXPECT_EQ(job.fetch_status().error_code(), static_cast<uint32_t>(ErrorCode::kDiskFull));
  for (auto& [address, node] : cluster.get_nodes()) node.is_disk_full = false;
  job.expect_exact_completion();
}

TEST_F(RecomputationTest, DoesNotWaitForANodeThatHasThePieceInMemoryButNoDiskSpace) {
  job.spec.set_partition_count(2);
  reach_phase(PHASE_SEARCH);
  const JobStatus status = job.fetch_status();
  const std::set<std::string> holders = destroy_blob("piece-0");
  for (const std::string& address : status.partitions(0).serving_nodes()) {
    cluster.get_node(address).is_disk_full = !holders.contains(address);
  }
  job.expect_exact_completion();
  EXPECT_THAT(list_phase_programs(), ElementsAre(PHASE_INGEST, PHASE_SCC, PHASE_PARTITION));
}

TEST_F(RecomputationTest, SaysThatADestroyedSegmentIsNotRecomputed) {
  reach_phase(PHASE_SEARCH);
  destroy_blob(job.fetch_results().ranges(0).segments(0).blob().id());
  ASSERT_TRUE(wait_for_reason("a committed segment is never recomputed"));
  EXPECT_FALSE(job.wait_for_state(JOB_COMPLETE));
  EXPECT_EQ(job.fetch_status().error_code(), static_cast<uint32_t>(ErrorCode::kCorrupt));
  EXPECT_THAT(list_phase_programs(), ElementsAre());
}

// Destroys every copy of one blob of the first three phases, if there is one.
void destroy_random_blob(SimulatedCluster& cluster, std::mt19937_64& random) {
  std::vector<std::string> ids;
  for (const auto& [id, holders] : list_copies(cluster)) {
    if (id.find("/segment") == id.npos && id.find("/manifest") == id.npos) ids.push_back(id);
  }
  if (ids.empty()) return;
  const std::string& id = ids[random() % ids.size()];
  for (auto& [address, node] : cluster.get_nodes()) {
    if (node.blobs.erase(id) > 0) cluster.restart_node(address);
  }
}

TEST(RandomRecomputationTest, StaysExactWhenBlobsAreDestroyedAmongOtherFaults) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::mt19937_64 random(seed);
    SimulatedCluster cluster(3 + seed % 7, 1 + seed % 3, seed);
    JobClient job(cluster);
    submit_seeded_job(job, seed);
    ASSERT_TRUE(job.wait_for_phase(std::min(static_cast<JobPhase>(PHASE_SCC + seed / 2 % 4), PHASE_SEARCH)));
    for (int step = 0; step < 12 && job.fetch_status().state() != JOB_COMPLETE; ++step) {
      step % 4 == 0 ? destroy_random_blob(cluster, random) : inject_random_fault(cluster, random);
      cluster.run_for(static_cast<double>(random() % 400) / 100);
    }
    remove_faults(cluster);
    cluster.run_for(1);
    job.expect_exact_completion();
  }
}

}  // namespace
}  // namespace roundtrip
