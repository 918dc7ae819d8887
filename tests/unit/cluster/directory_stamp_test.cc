#include "cluster/node/directory_stamp.h"

#include <gtest/gtest.h>

#include <fstream>

#include "unit/support/temporary_directory.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;

class DirectoryStampTest : public testing::Test {
 protected:
  uint64_t read_directory_id() const { return DirectoryStamp(path).get_directory_id(); }

  // Files that are created within one tick of the file system's clock have equal times.
  void wait_for_clock_tick() const {
    const fs::path probe_path = directory.get_path() / "probe";
    do {
      std::ofstream(probe_path) << "x";
    } while (last_write_time(probe_path) == last_write_time(path));
  }

  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "stamp";
  const fs::path backup_path = directory.get_path() / "backup";
  const uint64_t original_id = read_directory_id();
};

TEST_F(DirectoryStampTest, KeepsItsIdAcrossRestartsRenamesAndPermissionChanges) {
  EXPECT_NE(original_id, 0);
  EXPECT_EQ(read_directory_id(), original_id);
  wait_for_clock_tick();
  fs::permissions(path, fs::perms::owner_all);
  fs::rename(path, backup_path);
  EXPECT_EQ(DirectoryStamp(backup_path).get_directory_id(), original_id);
}

TEST_F(DirectoryStampTest, CopyGetsOneNewId) {
  wait_for_clock_tick();
  fs::copy_file(path, backup_path);
  const uint64_t copy_id = DirectoryStamp(backup_path).get_directory_id();
  EXPECT_NE(copy_id, original_id);
  EXPECT_EQ(DirectoryStamp(backup_path).get_directory_id(), copy_id);
}

TEST_F(DirectoryStampTest, RestoreInPlaceChangesTheId) {
  DirectoryStamp stamp(path);
  fs::copy_file(path, backup_path);
  wait_for_clock_tick();
  ASSERT_TRUE(stamp.try_replace_file());
  fs::copy_file(backup_path, path, fs::copy_options::overwrite_existing);
  EXPECT_NE(read_directory_id(), original_id);
}

TEST_F(DirectoryStampTest, UnstampedCopyIsRememberedAfterItsReferenceFileIsReplaced) {
  const fs::path reference_path = directory.get_path() / "reference";
  std::ofstream(reference_path) << "x";
  EXPECT_FALSE(DirectoryStamp(path, reference_path).is_unstamped_copy());
  fs::remove(path);
  last_write_time(reference_path, last_write_time(reference_path) - std::chrono::hours(1));
  const uint64_t copy_id = DirectoryStamp(path, reference_path).get_directory_id();
  std::ofstream(reference_path) << "x";
  EXPECT_TRUE(DirectoryStamp(path, reference_path).is_unstamped_copy());
  EXPECT_EQ(read_directory_id(), copy_id);
}

TEST_F(DirectoryStampTest, FailedWriteYieldsNoNewId) {
  fs::create_directory(path.string() + ".new");
  EXPECT_EQ(read_directory_id(), original_id);
  fs::remove(path);
  EXPECT_EQ(read_directory_id(), 0);
}

}  // namespace
}  // namespace roundtrip
