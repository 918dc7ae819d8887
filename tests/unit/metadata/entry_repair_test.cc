// Several real etcd members have the same damage, as after a Raft snapshot from a damaged leader.
#include "metadata/repair/entry_repair.h"

#include <gtest/gtest.h>

#include <fstream>

#include "metadata/etcd_store.h"
#include "metadata/repair/member_audit.h"
#include "unit/metadata/seed_cluster.h"
#include "unit/support/error_code.h"
#include "unit/support/wait_until.h"

namespace roundtrip {
namespace {

const std::vector<unsigned> kAllMembers = {0, 1, 2};

class EntryRepairTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.start_all_nodes();
    repair_entries();
    cluster.write_value("record", "an older version");
    for (const auto& [key, value] : expected) cluster.write_value(key, value);
  }

  void wait_until_flushed() {
    // etcd writes its database in batches, so a second value shows that the batch with the first is complete.
    for (const char* marker : {"first marker", "second marker"}) {
      cluster.write_value("marker", expected["marker"] = marker);
      for (const unsigned member_index : kAllMembers) {
        wait_until([&] {
          std::ifstream file(get_database_path(member_index), std::ios::binary);
          return std::string(std::istreambuf_iterator<char>(file), {}).find(marker) != std::string::npos;
        });
      }
    }
  }

  std::filesystem::path get_database_path(unsigned member_index) const {
    return cluster.get_data_directory(member_index) / "member/snap/db";
  }

  // A member builds its index of keys when it starts.
  void restart_with_damage(const std::vector<unsigned>& member_indexes,
                           const std::vector<std::string>& texts) {
    wait_until_flushed();
    cluster.stop_all_nodes();
    for (const unsigned member_index : member_indexes) {
      for (const std::string& text : texts)
        ASSERT_GT(flip_bit_in_text(get_database_path(member_index), text), 0);
    }
    cluster.start_all_nodes();
  }

  // Under its own key prefix, so that no transaction compares its term while the members stop.
  CoordinatorTerm hold_separate_election() const {
    std::vector<std::shared_ptr<EtcdClient>> clients;
    for (const Address& address : cluster.get_layout().client_addresses)
      clients.push_back(std::make_shared<EtcdClient>(address, nullptr, "other/"));
    EtcdStore store(clients, 2);
    return Election(store, {.node = "candidate"}).wait_until_elected({})->get_term();
  }

  void repair_entries() {
    wait_until(
        [&] { return !catch_error_code([&] { cluster.wait_for_coordinator()->repair_entries({}); }); });
  }

  void expect_repair() {
    repair_entries();
    EXPECT_EQ(cluster.read_values(), expected);
    for (const unsigned member_index : kAllMembers) {
      const auto client = cluster.make_client(member_index);
      bool is_damaged = true;
      wait_until([&] {
        return !catch_error_code([&] {
          is_damaged = has_damaged_entry(*client, client->fetch_current_revision(kTestRequestTimeout), {});
        });
      });
      EXPECT_FALSE(is_damaged) << member_index;
    }
  }

  SeedCluster cluster;
  Values expected = {{"record", "manifest of a segment"}};
};

TEST_F(EntryRepairTest, OneIntactMemberOutweighsTwoThatAgree) {
  restart_with_damage({1, 2}, {"manifest of", "a segment"});
  const int64_t revision = cluster.wait_for_coordinator()->confirm_epoch(kTestRequestTimeout);
  MemberAudit audit(cluster.make_client(0), {cluster.make_client(1), cluster.make_client(2)});
  EXPECT_NE(audit.check_next_page(revision), MemberAudit::Finding::kDiffers);
  expect_repair();
  EXPECT_FALSE(exists(cluster.get_member_directory(0) / "data.discarded"));
}

TEST_F(EntryRepairTest, KeepsTheIntactMemberWhenAKeyLeavesThePrefixOnTheOthers) {
  restart_with_damage({1, 2}, {"roundtrip/test/record"});
  wait_until([&] {
    return !cluster.make_client(0)->read_key(kDamageReportKey, 0, kTestRequestTimeout).key.empty();
  });
  expect_repair();
  EXPECT_FALSE(exists(cluster.get_member_directory(0) / "data.discarded"));
}

TEST_F(EntryRepairTest, CorrectsAValueThatIsDamagedOnEveryMember) {
  restart_with_damage(kAllMembers, {"manifest of"});
  expect_repair();
}

TEST_F(EntryRepairTest, CorrectsAKeyThatIsDamagedOnEveryMember) {
  restart_with_damage(kAllMembers, {"test/record"});
  expect_repair();
}

TEST_F(EntryRepairTest, DeletesAnEntryThatNoMemberCanRestore) {
  restart_with_damage(kAllMembers, {"manifest of", "a segment"});
  expected.erase("record");
  expect_repair();
}

TEST_F(EntryRepairTest, ElectionKeepsTheClusterIdWhenTheTermIsHidden) {
  const CoordinatorTerm term = hold_separate_election();
  restart_with_damage(kAllMembers, {"other/election/term"});
  const CoordinatorTerm next_term = hold_separate_election();
  EXPECT_EQ(next_term.cluster_id(), term.cluster_id());
  EXPECT_GT(next_term.epoch(), term.epoch());
}

TEST_F(EntryRepairTest, ElectionCorrectsATermThatIsDamagedInBothCopies) {
  const CoordinatorTerm term = hold_separate_election();
  const auto id_bytes = std::bit_cast<std::array<char, sizeof(uint64_t)>>(term.cluster_id());
  restart_with_damage(kAllMembers, {std::string(id_bytes.begin(), id_bytes.end())});
  EXPECT_EQ(hold_separate_election().cluster_id(), term.cluster_id());
}

}  // namespace
}  // namespace roundtrip
