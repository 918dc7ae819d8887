// Damage to etcd's framing that two members share, as after a Raft snapshot. With real etcd processes.
#include "metadata/repair/revision_repair.h"

#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "base/catch_error.h"
#include "metadata/repair/etcd_database.h"
#include "metadata/repair/etcd_log.pb.h"
#include "unit/metadata/seed_cluster.h"
#include "unit/support/wait_until.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;

constexpr size_t kKeyBytes = 17;

struct StoredEntry {
  uint64_t offset = 0;
  std::string key;
  etcd::KeyValue message;
};

std::string read_file(const fs::path& path) {
  std::ostringstream contents;
  contents << std::ifstream(path, std::ios::binary).rdbuf();
  return contents.str();
}

void flip_bits(const fs::path& path, uint64_t offset, unsigned mask) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = file.seekg(static_cast<std::streamoff>(offset)).get();
  file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(byte ^ mask));
}

// The last change of test/`key`. Its offset is 0 if there is none.
StoredEntry find_stored_entry(const fs::path& path, const std::string& key) {
  StoredEntry last;
  catch_error([&] {
    visit_bucket(
        path, "key",
        [&](uint64_t offset, std::string_view revision, std::string_view value) {
          StoredEntry entry{offset, std::string(revision)};
          if (entry.message.ParseFromString(value) && entry.message.key().ends_with("test/" + key))
            last = entry;
        },
        [](uint64_t, std::string_view) {});
  });
  return last;
}

class RevisionRepairTest : public testing::Test {
 protected:
  fs::path get_database_path(unsigned member_index) const {
    return cluster.get_data_directory(member_index) / "member/snap/db";
  }

  // Also waits until the earlier writes are in the database files, with many pages after them.
  void write_filler(const std::vector<unsigned>& member_indexes) {
    for (int index = 0; index < 20; ++index) cluster.write_value("filler", std::string(1000, 'x'));
    cluster.write_value("last", "");
    for (const unsigned index : member_indexes)
      wait_until([&] { return find_stored_entry(get_database_path(index), "last").offset != 0; });
  }

  // Flips each bit of the bytes in turn, and expects the repair to restore it.
  void expect_exact_repairs(uint64_t offset, size_t size) {
    const fs::path path = get_database_path(0);
    for (size_t bit = 0; bit < 8 * size; ++bit) {
      const uint64_t byte_offset = offset + bit / 8;
      flip_bits(path, byte_offset, 1U << bit % 8);
      const DatabaseRepair repair = plan_database_repair(path);
      flip_bits(path, byte_offset, 1U << bit % 8);
      ASSERT_EQ(repair.patches.size(), 1) << "bit " << bit << " from offset " << offset;
      const DatabaseRepair::Patch& patch = repair.patches.front();
      ASSERT_EQ(patch.file_offset, byte_offset) << "bit " << bit;
      ASSERT_EQ(patch.bytes, original_bytes.substr(byte_offset, 1)) << "bit " << bit;
    }
  }

  void prepare_database() {
    cluster.start_all_nodes();
    cluster.write_value("record", "1");
    cluster.write_value("deleted", "1");
    wait_until([&] {
      return !catch_error([&] {
        cluster.wait_for_coordinator()->commit_transaction(Transaction().delete_key("test/deleted"));
      });
    });
    write_filler({0});
    cluster.stop_all_nodes();
    original_bytes = read_file(get_database_path(0));
  }

  SeedCluster cluster;
  std::string original_bytes;
};

TEST_F(RevisionRepairTest, RestoresEachFlippedBitOfARevisionOrATag) {
  prepare_database();
  const fs::path path = get_database_path(0);
  const DatabaseRepair repair = plan_database_repair(path);
  EXPECT_TRUE(repair.patches.empty() && !repair.has_uncorrectable_damage);

  const StoredEntry record = find_stored_entry(path, "record");
  expect_exact_repairs(record.offset, 9);
  // The tag and the length of the key; then the tag and the value of mod_revision.
  expect_exact_repairs(record.offset + kKeyBytes, 2);
  etcd::KeyValue header;
  header.set_key(record.message.key());
  header.set_create_revision(record.message.create_revision());
  const size_t tag_offset = header.ByteSizeLong();
  header.set_mod_revision(record.message.mod_revision());
  expect_exact_repairs(record.offset + kKeyBytes + tag_offset, header.ByteSizeLong() - tag_offset);

  const StoredEntry deletion = find_stored_entry(path, "deleted");
  ASSERT_EQ(deletion.key.size(), kKeyBytes + 1);
  expect_exact_repairs(deletion.offset, 9);
  expect_exact_repairs(deletion.offset + kKeyBytes, 1);
}

TEST_F(RevisionRepairTest, RestoresABranchKey) {
  prepare_database();
  const fs::path path = get_database_path(0);
  uint64_t branch_offset = 0;
  visit_bucket(
      path, "key", [](uint64_t, std::string_view, std::string_view) {},
      [&](uint64_t offset, std::string_view) { branch_offset = offset; });
  ASSERT_NE(branch_offset, 0);
  flip_bits(path, branch_offset + 4, 1);
  EXPECT_TRUE(try_apply_database_repair(path, plan_database_repair(path)));
  EXPECT_TRUE(read_file(path) == original_bytes);
}

TEST_F(RevisionRepairTest, CommitSurvivesAFlippedRevisionOnBothMembersThatHaveIt) {
  cluster.start_all_nodes();
  cluster.write_value("record", "old");
  cluster.stop_node(2);
  cluster.write_value("record", "new");
  write_filler({0, 1});
  cluster.stop_all_nodes();
  for (const unsigned index : {0, 1})
    flip_bits(get_database_path(index), find_stored_entry(get_database_path(index), "record").offset + 4, 1);
  cluster.start_all_nodes();
  EXPECT_EQ(cluster.read_values().at("record"), "new");
  cluster.write_value("record", "newer");
  for (const unsigned index : {0, 1, 2}) cluster.wait_for_member_value(index, "record", "newer");
}

// The parameter tells whether the supervisor finds the damage, or only etcd does.
class SharedDamageTest : public RevisionRepairTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Detection, SharedDamageTest, testing::Bool());

TEST_P(SharedDamageTest, MostAdvancedMemberRefillsTwoWithUncorrectableDatabases) {
  cluster.start_all_nodes();
  cluster.write_value("record", "old");
  write_filler({0, 1});
  for (const unsigned index : {0, 1}) {
    cluster.stop_node(index);
    cluster.save_disk(index);
    cluster.start_all_nodes();
  }
  // Member 2 then has the most advanced log, as it usually has when it outlives the others.
  cluster.write_value("record", "new");
  cluster.wait_for_member_value(2, "record", "new");
  cluster.stop_all_nodes();
  for (const unsigned index : {0, 1}) {
    cluster.restore_disk(index);
    const fs::path path = get_database_path(index);
    if (GetParam()) {
      flip_bits(path, find_stored_entry(path, "record").offset + 4, 0xFF);
    } else {
      std::ofstream(path) << std::string(size_t{64} << 10, 'x');
    }
  }
  cluster.start_all_nodes();
  EXPECT_EQ(cluster.read_values().at("record"), "new");
  for (const unsigned index : {0, 1}) {
    cluster.wait_for_member_value(index, "record", "new");
    EXPECT_TRUE(exists(cluster.get_member_directory(index) / "data.discarded"));
  }
}

TEST(EtcdDatabase, DamagedPageSizeOfTheFirstMetaPageIsIgnored) {
  constexpr uint64_t kPageSizeOffset = 24;
  SeedCluster cluster;
  cluster.start_all_nodes();
  const fs::path path = cluster.get_data_directory(0) / "member/snap/db";
  // After these, both meta pages have an applied index.
  for (const char* key : {"a", "b", "c"}) {
    cluster.write_value(key, "value");
    wait_until([&] { return find_stored_entry(path, key).offset != 0; });
  }
  cluster.stop_all_nodes();
  flip_bits(path, kPageSizeOffset, 1);
  EXPECT_GT(read_applied_index(path), 0);
}

}  // namespace
}  // namespace roundtrip
