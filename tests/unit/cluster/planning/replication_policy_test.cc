#include "cluster/coordinator/planning/replication_policy.h"

#include <gmock/gmock.h>

#include "cluster/coordinator/planning/placement.h"
#include "unit/cluster/membership_fixture.h"

namespace roundtrip {
namespace {

using testing::AnyOf;
using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::Ge;
using testing::Le;
using testing::Not;
using testing::SizeIs;
using testing::UnorderedElementsAre;

using NodeSet = std::set<NodeIndex>;

class ReplicationPolicyTest : public MembershipFixture {
 protected:
  // Each on a machine of its own.
  void add_machines(size_t count) {
    for (size_t index = 0; index < count; ++index)
      add_member(membership, std::to_string(membership.size()), std::to_string(membership.size()));
  }
  void mark_seeds(std::initializer_list<NodeIndex> nodes) {
    for (const NodeIndex node : nodes) membership[node].record.mutable_info()->set_is_metadata_member(true);
  }

  static std::vector<NodeIndex> list_holders(const BlobPlacement& placement) {
    std::vector<NodeIndex> holders;
    for (const auto& candidate : placement.candidates() | std::views::take(placement.copy_count()))
      holders.push_back(std::stoul(candidate.address()));
    return holders;
  }
  std::vector<NodeIndex> place_blob(NodeIndex writer, uint64_t variant = 0) const {
    return list_holders(Placement(membership, 2).place_copies({&writer, 1}, variant));
  }
  std::vector<NodeIndex> place_piece(uint32_t piece, uint32_t piece_count, uint32_t partition_count) const {
    const Placement placement(membership, 2);
    std::vector<NodeIndex> choices;
    for (const std::string& address :
         placement.place_piece(piece, piece_count, partition_count, placement.get_nodes().size()))
      choices.push_back(std::stoul(address));
    return list_holders(placement.place_copies(choices));
  }
  // Of each usable writer and each variant.
  std::vector<NodeSet> list_holder_sets() const {
    std::vector<NodeSet> sets;
    for (const NodeIndex writer : membership.list_work_nodes()) {
      for (uint64_t variant = 0; variant < ReplicationPolicy::kVariantCount; ++variant) {
        const std::vector<NodeIndex> holders = place_blob(writer, variant);
        sets.emplace_back(holders.begin(), holders.end());
      }
    }
    return sets;
  }
  std::set<NodeSet> list_distinct_sets() const {
    const std::vector<NodeSet> sets = list_holder_sets();
    return {sets.begin(), sets.end()};
  }
  // The copies on the fullest node, relative to the mean.
  double compute_load_ratio() const {
    std::vector<double> copy_counts(membership.size());
    double total_count = 0;
    for (const NodeSet& holders : list_holder_sets()) {
      for (const NodeIndex node : holders) ++copy_counts[node];
      total_count += static_cast<double>(holders.size());
    }
    return std::ranges::max(copy_counts) * static_cast<double>(membership.list_work_nodes().size()) /
           total_count;
  }
  size_t count_machines(const auto& nodes) const {
    std::set<std::string> machines;
    for (const NodeIndex node : nodes) machines.insert(membership[node].get_info().machine());
    return machines.size();
  }
};

TEST_F(ReplicationPolicyTest, GivesOneCopyPerFailureDomainUpToThree) {
  add_nodes("aaaaaa");
  EXPECT_THAT(place_blob(1), ElementsAre(1, 3, 5)) << "on one machine, each node is a domain";
  add_nodes("bbb");
  EXPECT_THAT(place_blob(1), ElementsAre(1, 7));
  add_nodes("cd");
  EXPECT_THAT(place_blob(1), ElementsAre(1, 7, 10));
  for (const NodeIndex node : {6, 7, 8, 9, 10}) membership.mark_down(node, "test");
  EXPECT_THAT(Placement(membership, 2).find_copy_shortage(), testing::HasSubstr("different machines"));
}

TEST_F(ReplicationPolicyTest, CountsTheCopiesOfEachKind) {
  add_machines(9);
  const Placement placement(membership, 2);
  for (const BlobKind kind :
       {BlobKind::kSegment, BlobKind::kComponentTable, BlobKind::kManifest, BlobKind::kPiece})
    EXPECT_EQ(placement.get_copy_count(kind), 3);
  EXPECT_EQ(placement.get_copy_count(BlobKind::kCheckpoint), 2);
  EXPECT_EQ(placement.get_copy_count(BlobKind::kArchive), 5);
}

TEST_F(ReplicationPolicyTest, KeepsEveryBlobOutOfFourConsecutiveNodes) {
  add_machines(6);
  for (uint32_t node_count = 7; node_count <= 50; ++node_count) {
    add_machines(1);
    std::vector<NodeSet> sets = list_holder_sets();
    for (const uint32_t partition_count :
         {1U, 2U, node_count / 4, node_count / 3, node_count / 2, node_count}) {
      for (uint32_t piece = 0; piece < 2 * node_count; ++piece) {
        const std::vector<NodeIndex> holders = place_piece(piece, 2 * node_count, partition_count);
        sets.emplace_back(holders.begin(), holders.end());
      }
    }
    for (const NodeSet& holders : sets) {
      ASSERT_THAT(holders, SizeIs(3));
      if (node_count >= 12) ASSERT_GE(*holders.rbegin() - *holders.begin(), 4) << node_count << " nodes";
    }
  }
}

TEST_F(ReplicationPolicyTest, SpreadsTheThirdCopiesOfPartitionsWithTwoHosts) {
  constexpr uint32_t kNodeCount = 126;
  constexpr uint32_t kPieceCount = 8 * kNodeCount;
  add_machines(kNodeCount);
  std::vector<int> copy_counts(kNodeCount);
  for (uint32_t piece = 0; piece < kPieceCount; ++piece) {
    for (const NodeIndex holder : place_piece(piece, kPieceCount, kNodeCount / 2)) ++copy_counts[holder];
  }
  EXPECT_THAT(copy_counts, testing::Each(3 * kPieceCount / kNodeCount));
}

TEST_F(ReplicationPolicyTest, BalancesZonesOfUnequalSize) {
  add_nodes(std::string(16, 'a') + std::string(7, 'b') + std::string(7, 'c'));
  mark_seeds({0, 16, 23});
  for (const NodeSet& holders : list_holder_sets()) EXPECT_EQ(count_machines(holders), 3);
  // Each small zone has a third of the copies, which is 1.43 times the mean.
  EXPECT_LE(compute_load_ratio(), 1.6);
}

TEST_F(ReplicationPolicyTest, ListsASpareInTheZoneOfEachHolder) {
  add_nodes("abcabcabcabc");
  const BlobPlacement placement = Placement(membership, 2).place_copies({{4}});
  std::vector<uint32_t> domains;
  for (const auto& candidate : placement.candidates()) domains.push_back(candidate.failure_domain());
  EXPECT_THAT(domains, ElementsAre(0, 1, 2, 2, 1, 0));
}

TEST_F(ReplicationPolicyTest, KeepsACopyOffTheSeeds) {
  for (const std::string_view machines : {"abcd", "abca", "abcabc", "aaaa", "abab", "aaab"}) {
    Membership cluster(environment);
    for (const char machine : machines) {
      const NodeIndex node = add_member(cluster, std::to_string(cluster.size()), std::string(1, machine));
      cluster[node].record.mutable_info()->set_is_metadata_member(node < 3);
    }
    for (const NodeIndex seed : {0, 1, 2})
      EXPECT_THAT(list_holders(Placement(cluster, 2).place_copies({&seed, 1})), Contains(Ge(3))) << machines;
  }
}

TEST_F(ReplicationPolicyTest, RepairsABlobOfTheSeedsOnAWorkerOfAnyMachine) {
  add_nodes("abca");
  mark_seeds({0, 1, 2});
  const std::vector<NodeIndex> holders = {0, 1, 2};
  EXPECT_EQ(Placement(membership, 2)
                .select_repair_target(
                    BlobKind::kSegment, 1,
                    {.holders = holders, .is_eligible = [](NodeIndex node) { return node == 3; }}),
            3);
}

TEST_F(ReplicationPolicyTest, KeepsASegmentsCopiesOutOfOnePartitionsReplicas) {
  add_machines(9);
  std::vector<std::vector<uint32_t>> partitions = {{0}, {1}, {2}, {0}, {1}, {2}, {0, 1}, {1}, {2}};
  EXPECT_THAT(list_holders(Placement(membership, 2).place_copies({{0}}, 0, partitions)),
              ElementsAre(0, 3, AnyOf(7, 8)));
  partitions[3] = {2};
  EXPECT_THAT(list_holders(Placement(membership, 2).place_copies({{0}}, 0, partitions)),
              ElementsAre(0, 3, 6));
}

TEST_F(ReplicationPolicyTest, ReplacesASeedWithAWorkerOutsideThePartitionOfTheOtherHolders) {
  add_machines(9);
  mark_seeds({0, 3, 6});
  for (const NodeIndex worker : {7, 8}) {
    std::vector<std::vector<uint32_t>> partitions(9, {0});
    partitions[6] = partitions[worker] = {1};
    EXPECT_THAT(list_holders(Placement(membership, 2).place_copies({{0}}, 0, partitions)),
                ElementsAre(0, 3, worker));
  }
}

TEST_F(ReplicationPolicyTest, SkipsFullDisksWhileOthersHaveSpace) {
  add_machines(4);
  membership[0].load.set_available_disk_bytes(0);
  EXPECT_THAT(place_blob(0), UnorderedElementsAre(1, 2, 3));
  membership[1].load.set_available_disk_bytes(0);
  EXPECT_THAT(place_blob(0), UnorderedElementsAre(2, 3));
}

TEST_F(ReplicationPolicyTest, SpreadsThePiecesOfAPartitionOverHostsThatAreNoCopyset) {
  add_machines(36);
  const std::set<NodeSet> copysets = list_distinct_sets();
  EXPECT_THAT(copysets, SizeIs(12));
  for (const uint32_t partition_count : {2, 3, 6, 9, 12}) {
    std::vector<NodeSet> hosts(partition_count);
    NodeSet builders;
    for (uint32_t piece = 0; piece < 36; ++piece) {
      const std::vector<NodeIndex> holders = place_piece(piece, 36, partition_count);
      builders.insert(holders[0]);
      hosts[piece % partition_count].insert(holders.begin(), holders.end());
    }
    EXPECT_THAT(builders, SizeIs(36));
    EXPECT_THAT(hosts, Each(SizeIs(36 / partition_count)));
    for (const NodeSet& copyset : copysets) EXPECT_THAT(hosts, Each(Not(testing::IsSupersetOf(copyset))));
  }
}

TEST_F(ReplicationPolicyTest, PutsThePiecesCopiesInDifferentZones) {
  add_nodes("aaaaaaaabbbbcccc");
  for (const uint32_t partition_count : {1, 3, 4, 8, 16}) {
    for (uint32_t piece = 0; piece < 48; ++piece)
      EXPECT_EQ(count_machines(place_piece(piece, 48, partition_count)), 3);
  }
}

TEST_F(ReplicationPolicyTest, ChangesOnlyTheCopysetOfANodeThatLeavesOrJoins) {
  add_machines(60);
  std::set<NodeSet> all_sets = list_distinct_sets();
  const auto count_new_sets = [&] {
    return std::ranges::count_if(list_distinct_sets(),
                                 [&](const NodeSet& set) { return all_sets.insert(set).second; });
  };
  membership.mark_down(7, "test");
  EXPECT_THAT(count_new_sets(), Le(ReplicationPolicy::kVariantCount));
  membership.decommission_node(7);
  EXPECT_EQ(count_new_sets(), 0);
  add_machines(1);
  EXPECT_EQ(count_new_sets(), 1);
  EXPECT_THAT(place_blob(60), UnorderedElementsAre(27, 47, 60));
}

}  // namespace
}  // namespace roundtrip
