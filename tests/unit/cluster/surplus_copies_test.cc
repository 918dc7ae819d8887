// The removal of surplus copies. SimulatedCluster checks at each deletion that three other copies exist.
#include <gmock/gmock.h>

#include "unit/cluster/job_client.h"

namespace roundtrip {
namespace {

using Holders = std::map<std::string, std::set<std::string>>;

constexpr const char* kAbsentNode = "node-004:1";

Holders list_segment_holders(SimulatedCluster& cluster) {
  Holders holders = list_copies(cluster);
  std::erase_if(holders, [](const auto& entry) { return entry.first.find("segment") == std::string::npos; });
  return holders;
}

void run_job(SimulatedCluster& cluster, const std::string& name) {
  JobClient job(cluster, name);
  job.call_action(ACTION_SUBMIT);
  job.expect_exact_completion();
}

// The first job is archived. One node has just returned, after repair has replaced its copies.
class SurplusCopiesTest : public testing::Test {
 protected:
  SurplusCopiesTest() {
    for (const char* name : {"archived", "newest"}) run_job(cluster, name);
    cluster.run_for(100);
    cluster.get_node(kAbsentNode).is_dead = true;
    cluster.run_for(100);
    cluster.restart_node(kAbsentNode);
  }

  size_t count_blobs(size_t copy_count) {
    return std::ranges::count(std::views::values(list_segment_holders(cluster)), copy_count,
                              &std::set<std::string>::size);
  }

  SimulatedCluster cluster{9, 9};
};

TEST_F(SurplusCopiesTest, SubstitutesGiveUpTheirCopiesWhenAMemberReturns) {
  const size_t returned_count = cluster.get_node(kAbsentNode).blobs.size();
  ASSERT_GT(count_blobs(4), 0);
  cluster.run_for(60);
  EXPECT_EQ(count_blobs(3), list_segment_holders(cluster).size());
  EXPECT_GT(cluster.get_node(kAbsentNode).blobs.size(), returned_count / 2);
  for (const char* name : {"archived", "newest"}) JobClient(cluster, name).expect_exact_results();
}

TEST_F(SurplusCopiesTest, NothingIsDeletedUnlessThreeHoldersConfirmTheirCopies) {
  const Holders holders = list_segment_holders(cluster);
  cluster.is_command_hung = [](const NodeCommand& command) { return command.has_copy_blob(); };
  cluster.run_for(100);
  EXPECT_EQ(list_segment_holders(cluster), holders);
}

TEST_F(SurplusCopiesTest, NothingIsDeletedUnlessTheEpochIsConfirmed) {
  cluster.run_for(5);
  const Holders holders = list_segment_holders(cluster);
  cluster.set_metadata_stalled(true);
  cluster.run_for(100);
  EXPECT_EQ(list_segment_holders(cluster), holders);
}

TEST(RelocationTest, BlobsOfALargeClusterReturnToTheirCopysets) {
  SimulatedCluster cluster(66, 66);
  cluster.get_node(kAbsentNode).is_dead = true;
  cluster.run_for(10);
  run_job(cluster, "job");
  cluster.restart_node(kAbsentNode);
  cluster.run_for(60);
  size_t row_blob_count = 0;
  for (const auto& [id, holders] : list_segment_holders(cluster)) {
    EXPECT_THAT(holders, testing::SizeIs(3)) << id;
    if (!holders.contains("node-026:1") || !holders.contains("node-048:1")) continue;
    ++row_blob_count;
    EXPECT_THAT(holders, testing::Contains(kAbsentNode)) << id;
  }
  EXPECT_GT(row_blob_count, 0);
}

}  // namespace
}  // namespace roundtrip
