// The coordinator after every copy of a blob has been destroyed.
#include <gmock/gmock.h>

#include "unit/cluster/loss_fixture.h"
#include "unit/cluster/random_faults.h"

namespace roundtrip {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class RecomputationTest : public LossFixture {
 protected:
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

TEST_F(RecomputationTest, RecomputesAShardAtOnceWhenItsHoldersAreDecommissioned) {
  reach_phase(PHASE_SCC);
  const std::set<std::string> holders = kill_holders("edges-1");
  cluster.run_for(10);
  decommission_nodes(holders);
  cluster.run_for(5);
  EXPECT_THAT(list_phase_programs(), testing::Contains(PHASE_INGEST));
  job.expect_exact_completion();
}

TEST_F(RecomputationTest, RecomputesAnUnreachableShardAfterTheDeadTimeout) {
  reach_phase(PHASE_SCC);
  const std::set<std::string> holders = kill_holders("edges-1");
  // Its successor has never heard of those nodes.
  cluster.replace_coordinator();
  cluster.run_for(kDefaultDeadTimeout.count() - 1);
  EXPECT_THAT(job.fetch_status().missing_nodes(), testing::UnorderedElementsAreArray(holders));
  EXPECT_THAT(list_phase_programs(), testing::Not(testing::Contains(PHASE_INGEST)));
  job.expect_exact_completion();
  for (const std::string& address : holders) cluster.restart_node(address);
  expect_only_results_remain();
}

TEST_F(RecomputationTest, KeepsTheOriginalShardsIfAHolderReturnsAfterTheDeadTimeout) {
  reach_phase(PHASE_SCC);
  const std::set<std::string> holders = kill_holders("edges-1");
  cluster.ingest_error = Error(ErrorCode::kInvalidInput, "/input.csv does not exist");
  ASSERT_TRUE(wait_for_reason("--dead-timeout, and recomputing them has failed: /input.csv does not exist"));
  cluster.run_for(300);
  cluster.restart_node(*holders.begin());
  job.expect_exact_completion();
}

TEST_F(RecomputationTest, WaitsInTheSearchForUnreachableHoldersUntilTheyAreDecommissioned) {
  reach_phase(PHASE_SEARCH);
  const JobStatus status = job.fetch_status();
  std::set<std::string> holders = kill_holders("piece-0");
  for (const std::string& address : status.partitions(0).serving_nodes()) {
    cluster.get_node(address).is_dead = true;
    holders.insert(address);
  }
  cluster.run_for(10 * kDefaultDeadTimeout.count());
  EXPECT_EQ(job.fetch_status().state(), JOB_STALLED);
  EXPECT_THAT(job.fetch_status().missing_partitions(), testing::Contains(0));
  EXPECT_THAT(list_phase_programs(), ElementsAre());
  decommission_nodes(holders);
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

// Destroys every copy of one blob other than a manifest, if there is one.
void destroy_random_blob(SimulatedCluster& cluster, std::mt19937_64& random, bool is_segment) {
  std::vector<std::string> ids;
  for (const auto& [id, holders] : list_copies(cluster)) {
    if ((id.find("/segment") != id.npos) == is_segment && id.find("/manifest") == id.npos) ids.push_back(id);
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
      step % 4 == 0 ? destroy_random_blob(cluster, random, /*is_segment=*/false)
                    : inject_random_fault(cluster, random);
      cluster.run_for(static_cast<double>(random() % 400) / 100);
    }
    remove_faults(cluster);
    cluster.run_for(1);
    job.expect_exact_completion();
  }
}

TEST(RandomRecomputationTest, StaysExactWhenSegmentsAreDestroyedBeforeAndAfterTheCompletion) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::mt19937_64 random(seed);
    SimulatedCluster cluster(3 + seed % 7, 1 + seed % 3, seed);
    JobClient job(cluster);
    submit_seeded_job(job, seed);
    ASSERT_TRUE(job.wait_for_phase(seed % 2 == 0 ? PHASE_SEARCH : PHASE_DONE));
    for (int step = 0; step < 16; ++step) {
      step % 2 == 0 ? destroy_random_blob(cluster, random, /*is_segment=*/step % 8 != 4)
                    : inject_random_fault(cluster, random);
      cluster.run_for(static_cast<double>(random() % 400) / 100);
    }
    remove_faults(cluster);
    cluster.run_for(5);
    ASSERT_TRUE(job.wait_for_intact_result()) << job.fetch_status().DebugString();
    job.expect_exact_results();
  }
}

}  // namespace
}  // namespace roundtrip
