// No two etcd processes have one member ID, and no member talks to another cluster.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "metadata/repair/etcd_log.h"
#include "metadata/supervisor/etcd_member.h"
#include "metadata/supervisor/etcd_membership.h"
#include "unit/metadata/seed_cluster.h"
#include "unit/support/error_code.h"
#include "unit/support/wait_until.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;

const Values kValues = {{"progress", "1"}};

uint64_t fetch_member_id(const SeedCluster& cluster, unsigned member_index) {
  return cluster.make_client(member_index)->fetch_status(kTestRequestTimeout).member_id;
}

// The parameter is whether the replacement has a copy of the old disk, and not an empty one.
class ReplacedMemberTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Disks, ReplacedMemberTest, testing::Bool());

TEST_P(ReplacedMemberTest, FormsNoQuorumWithARemainingMember) {
  SeedCluster cluster;
  cluster.start_all_nodes();
  cluster.write_value("progress", "1");
  cluster.stop_node(0);
  const TemporaryDirectory old_disk;
  fs::copy(cluster.get_member_directory(0), old_disk.get_path() / "member-0", fs::copy_options::recursive);
  GetParam() ? cluster.set_location("another machine") : cluster.wipe_disk(0);
  cluster.start_all_nodes();
  cluster.wait_for_member_value(0, "progress", "1");

  cluster.stop_node(0);
  cluster.stop_node(2);
  // A leader would send the successor's commit index to this address, which makes the old etcd panic.
  wait_until([&] { return cluster.make_client(1)->fetch_status(kTestRequestTimeout).leader_id == 0; });
  MemberLayout old_layout = cluster.get_layout();
  old_layout.directory = old_disk.get_path();
  EtcdMember old_member(old_layout, 0);
  old_member.start_process(std::nullopt);
  std::optional<std::string> exit_cause;
  wait_until([&] {
    return (exit_cause = old_member.collect_exit()) ||
           !catch_error_code([&] { cluster.make_client(1)->commit_empty_entry(std::chrono::seconds(1)); });
  });
  EXPECT_THAT(exit_cause, testing::Optional(testing::HasSubstr("removed its member ID")));
}

TEST(MemberIdentity, ARestartKeepsTheIdAndADiskWithARemovedIdRejoins) {
  SeedCluster cluster;
  cluster.start_all_nodes();
  cluster.write_value("progress", "1");
  const uint64_t first_id = fetch_member_id(cluster, 0);
  cluster.stop_node(0);
  cluster.save_disk(0);
  cluster.start_all_nodes();
  EXPECT_EQ(fetch_member_id(cluster, 0), first_id);

  cluster.stop_node(0);
  cluster.wipe_disk(0);
  cluster.start_all_nodes();
  cluster.stop_all_nodes();
  cluster.restore_disk(0);
  cluster.start_all_nodes();
  EXPECT_NE(fetch_member_id(cluster, 0), first_id);
  cluster.wait_for_member_value(0, "progress", "1");
}

// Leaves all nodes stopped, as after a crash between the two steps of member 0's replacement.
void interrupt_replacement(SeedCluster& cluster) {
  cluster.start_all_nodes();
  cluster.write_value("progress", "1");
  cluster.stop_node(0);
  cluster.wipe_disk(0);
  wait_until(
      [&] { return !catch_error_code([&] { EtcdMembership(cluster.get_layout(), 1).remove_member(0); }); });
  cluster.write_value("progress", "1");
  cluster.stop_all_nodes();
}

TEST(MemberIdentity, AnInterruptedReplacementContinuesAfterAnOutage) {
  SeedCluster cluster;
  interrupt_replacement(cluster);
  cluster.start_all_nodes();
  cluster.wait_for_member_value(0, "progress", "1");
}

TEST(MemberIdentity, TheOverrideWorksAfterAnInterruptedReplacement) {
  SeedCluster cluster;
  interrupt_replacement(cluster);
  cluster.wipe_disk(1);
  std::ofstream(cluster.get_member_directory(2) / "accept-data-loss").close();
  cluster.start_all_nodes();
  EXPECT_EQ(cluster.read_values(), kValues);
}

TEST(MemberIdentity, DataOfOtherSeedsIsKeptAndNeverStarted) {
  SeedCluster original, copy;
  original.start_all_nodes();
  original.write_value("progress", "1");
  original.stop_all_nodes();
  for (const unsigned index : {0, 1, 2})
    fs::copy(original.get_member_directory(index), copy.get_member_directory(index),
             fs::copy_options::recursive);
  copy.start_nodes({0, 1, 2});
  for (const unsigned index : {0, 1, 2}) {
    copy.wait_for_reason(index, "no member has usable metadata");
    EXPECT_THAT(copy.get_status(index).wait_reason, testing::HasSubstr("a cluster with other seeds"));
    EXPECT_EQ(file_size(copy.get_member_directory(index) / "etcd.log"),
              file_size(original.get_member_directory(index) / "etcd.log"));
    EXPECT_TRUE(exists(copy.get_data_directory(index)));
  }
}

TEST(MemberIdentity, AClientReachesOnlyTheMemberOfItsOwnSeeds) {
  SeedCluster cluster({.uses_tls = true});
  cluster.start_all_nodes();
  const auto fetch_status = [&](const MemberLayout& layout) {
    EtcdClient client(layout.client_addresses[0], create_member_tls_context(layout, 0));
    return catch_error_code([&] { client.fetch_status(kTestRequestTimeout); });
  };
  MemberLayout layout = cluster.get_layout();
  EXPECT_EQ(fetch_status(layout), std::nullopt);
  layout.seeds[2] = "other:7400";
  EXPECT_EQ(fetch_status(layout), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace roundtrip
