// Several of 40 machines are destroyed at once, in each phase of a job and just after its end. No operator
// acts.
#include <gmock/gmock.h>

#include "unit/cluster/job_client.h"

namespace roundtrip {
namespace {

constexpr size_t kNodeCount = 40;
constexpr size_t kSeedCount = 3;

std::string get_address(size_t index) { return fmt::format("node-{:03}:1", index); }

class CorrelatedLossTest : public testing::TestWithParam<JobPhase> {
 protected:
  // Node i is on the machine i % `machine_count`.
  void run_job_until_phase(size_t machine_count) {
    job.reset();
    cluster.emplace(kNodeCount, machine_count);
    for (size_t index = 0; index < kSeedCount; ++index) {
      cluster->get_node(get_address(index)).info.set_is_metadata_member(true);
      cluster->restart_node(get_address(index));
    }
    cluster->run_for(1);
    job.emplace(*cluster);
    job->spec.set_partition_count(13);
    job->call_action(ACTION_SUBMIT);
    ASSERT_TRUE(job->wait_for_phase(GetParam()));
  }

  // Of the blobs that a reader or an import needs.
  std::map<std::string, std::set<std::string>> list_result_copies() {
    auto holders_by_id = list_copies(*cluster);
    std::erase_if(holders_by_id, [](const auto& entry) {
      return std::ranges::none_of(std::array{"segment", "table", "piece", "manifest"}, [&](const char* name) {
        return entry.first.find(name) != std::string::npos;
      });
    });
    return holders_by_id;
  }

  void destroy_nodes_and_expect_completion(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) cluster->get_node(get_address(index)).is_dead = true;
    job->expect_exact_completion();
    cluster->run_for(ReplicationPolicy::kReplacementDelaySeconds + 10);
    job->expect_exact_results();
  }

  std::optional<SimulatedCluster> cluster;
  std::optional<JobClient> job;
};

TEST_P(CorrelatedLossTest, NoTwoNodesAndNoFourConsecutiveOnesHoldAllCopiesOfAResult) {
  for (const size_t machine_count : {size_t{1}, kNodeCount}) {
    run_job_until_phase(machine_count);
    const auto holders_by_id = list_result_copies();
    ASSERT_FALSE(holders_by_id.empty());
    for (const auto& [id, holders] : holders_by_id) {
      ASSERT_THAT(holders, testing::SizeIs(3)) << id;
      EXPECT_GE(*holders.rbegin(), get_address(std::stoul(holders.begin()->substr(5)) + 4)) << id;
    }
  }
}

TEST_P(CorrelatedLossTest, JobSurvivesFourConsecutiveWorkers) {
  for (const size_t first : {3, 12, 25, 36}) {
    run_job_until_phase(kNodeCount);
    destroy_nodes_and_expect_completion({first, first + 1, first + 2, first + 3});
    for (const auto& [id, holders] : list_result_copies()) EXPECT_THAT(holders, testing::SizeIs(3)) << id;
  }
}

TEST_P(CorrelatedLossTest, JobSurvivesAZoneOfAThird) {
  for (const size_t zone : {0, 1, 2}) {
    run_job_until_phase(/*machine_count=*/3);
    std::vector<size_t> indexes;
    for (size_t index = zone; index < kNodeCount; index += 3) indexes.push_back(index);
    destroy_nodes_and_expect_completion(indexes);
    for (const auto& [id, holders] : list_result_copies()) EXPECT_GE(holders.size(), 2) << id;
  }
}

INSTANTIATE_TEST_SUITE_P(Phases, CorrelatedLossTest,
                         testing::Values(PHASE_SCC, PHASE_PARTITION, PHASE_SEARCH, PHASE_DONE));

using LateLossTest = CorrelatedLossTest;

// Before the search, the two holders of a shard are such a pair too; the job then computes the shard again.
TEST_P(LateLossTest, JobSurvivesASeedAndAnyNodeThatSharesABlobWithIt) {
  run_job_until_phase(kNodeCount);
  std::set<std::string> partners;
  for (const auto& [id, holders] : list_result_copies()) {
    if (holders.contains(get_address(1))) partners.insert(holders.begin(), holders.end());
  }
  partners.erase(get_address(1));
  ASSERT_THAT(partners.size(), testing::Ge(2));
  for (const std::string& partner : partners) {
    run_job_until_phase(kNodeCount);
    destroy_nodes_and_expect_completion({1, std::stoul(partner.substr(5))});
  }
}

INSTANTIATE_TEST_SUITE_P(Phases, LateLossTest, testing::Values(PHASE_SEARCH, PHASE_DONE));

TEST(SeedCopyTest, RepairAddsACopyOffTheSeedsOnceAWorkerExists) {
  SimulatedCluster cluster(kSeedCount, kSeedCount);
  for (auto& [address, node] : cluster.get_nodes()) {
    node.info.set_is_metadata_member(true);
    cluster.restart_node(address);
  }
  JobClient job(cluster);
  job.call_action(ACTION_SUBMIT);
  job.expect_exact_completion();
  const std::string worker(cluster.add_node("machine-0").info.address());
  cluster.run_for(20);
  for (const auto& [id, holders] : list_copies(cluster))
    EXPECT_THAT(holders, testing::Contains(worker)) << id;
}

}  // namespace
}  // namespace roundtrip
