#include "cluster/coordinator/planning/placement.h"

#include <gmock/gmock.h>

#include "cluster/coordinator/membership/slow_node_detector.h"
#include "cluster/coordinator/planning/replica_balancer.h"
#include "cluster/coordinator/state/blob_catalog.h"
#include "unit/cluster/membership_fixture.h"

namespace roundtrip {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::SizeIs;

using PlacementTest = MembershipFixture;
using DiskIdTest = MembershipFixture;

TEST_F(DiskIdTest, OnlyAnotherDiskEndsADecommissioning) {
  const NodeIndex node = membership.find_or_add_node("0");
  membership.decommission_node(node);
  NodeInfo info;
  info.set_address("0");
  for (const uint64_t disk_id : {7, 0, 7, 8}) {
    info.set_incarnation(info.incarnation() + 1);
    info.set_disk_id(disk_id);
    info.set_has_new_disk(disk_id == 8);
    membership.record_heartbeat(node, info);
    EXPECT_EQ(membership[node].record.is_decommissioned(), disk_id != 8) << info.incarnation();
  }
}

TEST_F(DiskIdTest, AnotherIdEndsTheDecommissioningOfAReportedDisk) {
  const NodeIndex node = membership.find_or_add_node("0");
  NodeInfo info;
  info.set_address("0");
  for (const uint64_t disk_id : {7, 0, 7, 8}) {
    info.set_incarnation(info.incarnation() + 1);
    info.set_disk_id(disk_id);
    membership.record_heartbeat(node, info);
    if (info.incarnation() == 1) membership.decommission_node(node);
    EXPECT_EQ(membership[node].record.is_decommissioned(), disk_id != 8) << info.incarnation();
  }
}

TEST_F(PlacementTest, RetiredNodesLengthenNoIntervalOrTimeout) {
  add_nodes(std::string(8, 'a'));
  const double interval_seconds = membership.get_heartbeat_interval_seconds();
  add_nodes(std::string(2000, 'b'));
  for (NodeIndex node = 8; node < membership.size(); ++node) membership.decommission_node(node);
  EXPECT_GT(membership.get_heartbeat_interval_seconds(), interval_seconds) << "they still send heartbeats";
  for (NodeIndex node = 8; node < membership.size(); ++node) membership.mark_down(node, "test");
  EXPECT_EQ(membership.get_active_count(), 8);
  EXPECT_EQ(membership.get_heartbeat_interval_seconds(), interval_seconds);
}

TEST_F(PlacementTest, MovesOnlyTheWorkerOfALostNode) {
  add_nodes("aaaa");
  membership.mark_down(1, "test");
  EXPECT_THAT(Placement(membership, 2).place_workers({{{0}, {2}, {2, 3}, {3, 0}}}), ElementsAre(0, 2, 2, 3));
}

TEST_F(PlacementTest, SpreadsWorkersByThreadCount) {
  add_nodes("a", 1);
  add_nodes("a", 3);
  const std::vector<std::vector<NodeIndex>> preferred_nodes(4, {0});
  EXPECT_THAT(Placement(membership, 2).place_workers(preferred_nodes), ElementsAre(0, 1, 1, 1));
}

TEST_F(PlacementTest, GivesTheSeedsOfALargeClusterOnlyWorkersThatPreferThem) {
  add_nodes(std::string(99, 'a'));
  membership[0].record.mutable_info()->set_is_metadata_member(true);
  EXPECT_THAT(Placement(membership, 2).get_nodes(), testing::Contains(0));
  add_nodes("a");
  const Placement placement(membership, 2);
  EXPECT_EQ(placement.get_shape().node_count, 99);
  EXPECT_THAT(placement.place_workers(std::vector<std::vector<NodeIndex>>(200)), Each(testing::Ne(0)));
  EXPECT_THAT(placement.place_workers({{{0}, {1}}}), ElementsAre(0, 1));
}

TEST_F(PlacementTest, LosesNoWorkNodeWhenTheClusterGrows) {
  add_nodes(std::string(99, 'a'));
  for (const NodeIndex seed : {0, 1, 2}) membership[seed].record.mutable_info()->set_is_metadata_member(true);
  for (const size_t expected_count : {99, 99, 99, 100}) {
    add_nodes("a");
    EXPECT_EQ(membership.list_work_nodes().size(), expected_count);
  }
}

TEST_F(PlacementTest, FindsASlowNodeThatIsIdleInEveryOtherWindow) {
  add_nodes("abcd");
  SlowNodeDetector detector(membership);
  std::optional<NodeIndex> slow_node;
  for (int window = 1; window < 20 && !slow_node; ++window) {
    for (NodeIndex node = 0; node < membership.size(); ++node) {
      NodeLoad& load = membership[node].load;
      load.set_uptime_seconds(window);
      load.set_cpu_seconds(0.3 * window);
      load.set_busy_slot_seconds(load.busy_slot_seconds() + (node == 2 && window % 2 == 0 ? 0.9 : 0.3));
    }
    slow_node = detector.find_slow_node(window, 2, 0.45);
  }
  EXPECT_EQ(slow_node, 2);
}

TEST_F(PlacementTest, CatalogForgetsAListedCopyThatNoInventoryConfirms) {
  add_nodes("aa");
  BlobCatalog catalog(membership, 0);
  catalog.add_job_to_scope("job", /*includes_segments=*/true);
  BlobRef blob;
  blob.set_id("job/e1-1/segment");
  blob.add_replicas("0");
  blob.add_replicas("1");
  catalog.commit_blob(blob, BlobKind::kSegment);
  InventoryUpdate update;
  update.set_scope_version(catalog.get_scope().version());
  for (const NodeIndex node : {0, 1}) catalog.apply_inventory(node, update);
  EXPECT_THAT(catalog.list_live_holders(blob.id()), SizeIs(2)) << "these inventories may predate the write";
  catalog.apply_inventory(0, update);
  update.add_added(blob.id());
  catalog.apply_inventory(1, update);
  EXPECT_THAT(catalog.list_live_holders(blob.id()), ElementsAre(1));
}

using Assignment = std::vector<std::vector<uint32_t>>;

// Returns the replica count of each partition.
std::vector<size_t> balance(Assignment& hosts, size_t partition_count, uint32_t partitions_per_host_max) {
  balance_replicas(
      std::vector<PartitionDemand>(partition_count), hosts.size(),
      [&](size_t, uint64_t, uint32_t count) { return count <= partitions_per_host_max; }, hosts);
  std::vector<size_t> counts(partition_count);
  for (const std::vector<uint32_t>& held : hosts) {
    for (const uint32_t partition : held) ++counts[partition];
  }
  return counts;
}

TEST(ReplicaBalancerTest, SpreadsEvenlyAndIsStable) {
  Assignment hosts(32);
  EXPECT_THAT(balance(hosts, 8, 2), Each(4));
  EXPECT_THAT(hosts, Each(SizeIs(1)));
  hosts.pop_back();
  const Assignment survivors = hosts;
  balance(hosts, 8, 2);
  EXPECT_EQ(hosts, survivors);
}

TEST(ReplicaBalancerTest, GivesTwoReplicasWithMorePartitionsThanHosts) {
  Assignment hosts(3);
  EXPECT_THAT(balance(hosts, 9, 9), Each(2));
  EXPECT_THAT(hosts, Each(SizeIs(testing::Le(7)))) << "at most one above the even share";
}

TEST(ReplicaBalancerTest, PrefersTheHostsThatStoreAPartition) {
  Assignment hosts(4);
  const std::vector<PartitionDemand> partitions = {{.storing_hosts = {3, 1}}, {.storing_hosts = {0, 2}}};
  balance_replicas(partitions, 4, [](size_t, uint64_t, uint32_t) { return true; }, hosts);
  EXPECT_EQ(hosts, (Assignment{{1}, {0}, {1}, {0}}));
}

TEST(ReplicaBalancerTest, GivesEachHostThePartitionOfWhichItStoresTheMostPieces) {
  Assignment hosts(6);
  const std::vector<PartitionDemand> partitions = {{.storing_hosts = {0, 3, 3, 4, 4, 5, 5}},
                                                   {.storing_hosts = {0, 0, 1, 1, 2, 2}}};
  balance_replicas(partitions, 6, [](size_t, uint64_t, uint32_t) { return true; }, hosts);
  EXPECT_EQ(hosts, (Assignment{{1}, {1}, {1}, {0}, {0}, {0}}));
}

TEST(ReplicaBalancerTest, TakesOverALostReplicaAndHandsItBack) {
  Assignment hosts = {{0}, {0}, {1}, {1}, {2}, {2}, {3}};
  EXPECT_THAT(balance(hosts, 4, 2), Each(2));
  hosts.emplace_back();
  EXPECT_THAT(balance(hosts, 4, 2), Each(2));
  EXPECT_THAT(hosts, Each(SizeIs(1)));
}

TEST(ReplicaBalancerTest, GivesUpASecondReplicaOnlyForAFirst) {
  Assignment hosts = {{0}, {0}, {1}, {1}};
  EXPECT_THAT(balance(hosts, 3, 1), testing::UnorderedElementsAre(1, 1, 2));
}

}  // namespace
}  // namespace roundtrip
