#include "storage/disk_health_check.h"

#include <gmock/gmock.h>

#include <atomic>

#include "unit/storage/faulty_file_system.h"
#include "unit/storage/test_blobs.h"
#include "unit/support/wait_until.h"

namespace roundtrip {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class UnreadableFileSystem : public FaultyFileSystem {
 public:
  std::unique_ptr<File> open_file(const Path& path) override {
    if (lacks_descriptors) throw ResourceShortage(Error(ErrorCode::kUnavailable, "too many open files"));
    has_blocked_open = blocks_opens.load();
    blocks_opens.wait(true);
    if (fails_opens) throw Error(ErrorCode::kUnavailable, "I/O error");
    return FaultyFileSystem::open_file(path);
  }

  std::atomic<bool> fails_opens = false;
  std::atomic<bool> lacks_descriptors = false;
  std::atomic<bool> blocks_opens = false;
  std::atomic<bool> has_blocked_open = false;
};

class DiskHealthCheckTest : public testing::Test {
 protected:
  // Returns the fault that `check` reports meanwhile.
  std::string hang_disk(const DiskHealthCheck& check) {
    disk.set_paused(true);
    disk.wait_until_blocked();
    std::string fault;
    wait_until([&] { return !(fault = check.get_fault()).empty(); });
    disk.set_paused(false);
    wait_until([&] { return check.get_fault().empty(); });
    return fault;
  }

  UnreadableFileSystem disk;
  LocalStore store{{.directory = "/blobs", .reserve_bytes = 0}, disk};
  BlobRef blob = write_copy(store, "job/attempt/name", 5000);
};

TEST_F(DiskHealthCheckTest, ReportsAFailedDiskUntilItRecovers) {
  const DiskHealthCheck check(store, {.probe_interval = 1ms, .probe_timeout = 1h});
  disk.stop_after_writes(0);
  wait_until([&] { return !check.get_fault().empty(); });
  EXPECT_THAT(check.get_fault(), HasSubstr("has failed: the machine has stopped"));
  disk.crash(CrashKind::kProcessKill);
  wait_until([&] { return check.get_fault().empty(); });
}

TEST_F(DiskHealthCheckTest, ReportsEveryHangAfterTheSameTimeout) {
  const DiskHealthCheck check(store,
                              {.probe_interval = 1ms, .probe_timeout = 50ms, .slow_probe_duration = 1h});
  for (int hang = 0; hang < 3; ++hang) EXPECT_THAT(hang_disk(check), HasSubstr("within 0.05 s"));
}

TEST_F(DiskHealthCheckTest, RaisesTheTimeoutIfTheDiskIsStillSlowAfterAHang) {
  const DiskHealthCheck check(store,
                              {.probe_interval = 1ms, .probe_timeout = 50ms, .slow_probe_duration = 0ms});
  const std::string first_fault = hang_disk(check);
  EXPECT_THAT(first_fault, HasSubstr("hangs"));
  EXPECT_NE(hang_disk(check), first_fault);
}

TEST_F(DiskHealthCheckTest, RaisesTheTimeoutIfTheNextWritesMakeTheDiskHangAgain) {
  const DiskHealthCheck check(store,
                              {.probe_interval = 1ms, .probe_timeout = 50ms, .slow_probe_duration = 1h});
  const std::string first_fault = hang_disk(check);
  write_copy(store, "job/attempt/next", 5000);
  EXPECT_THAT(hang_disk(check), HasSubstr("hangs"));
  EXPECT_NE(hang_disk(check), first_fault);
}

TEST_F(DiskHealthCheckTest, UnreadableCopyIsUnlistedUntilItCanBeReadAgain) {
  const DiskHealthCheck check(store, {.probe_interval = 1ms, .probe_timeout = 1h});
  const auto digests = store.get_inventory_digests();
  disk.fails_opens = true;
  EXPECT_FALSE(store.verify_copy(blob.id()));
  EXPECT_THAT(store.list_blobs(), IsEmpty());
  EXPECT_THAT(store.list_jobs_of_dropped_copies(), ElementsAre("job"));
  EXPECT_THAT(store.get_inventory_digests(), IsEmpty());
  disk.fails_opens = false;
  wait_until([&] { return has_intact_copy(store, blob); });
}

TEST_F(DiskHealthCheckTest, ProbesContinueWhileARetryBlocks) {
  disk.fails_opens = true;
  EXPECT_FALSE(store.verify_copy(blob.id()));
  disk.blocks_opens = true;
  const DiskHealthCheck check(store, {.probe_interval = 1ms, .probe_timeout = 1h});
  wait_until([&] { return disk.has_blocked_open.load(); });
  disk.stop_after_writes(0);
  wait_until([&] { return !check.get_fault().empty(); });
  EXPECT_THAT(check.get_fault(), HasSubstr("has failed"));
  disk.blocks_opens = false;
  disk.blocks_opens.notify_all();
}

TEST_F(DiskHealthCheckTest, RepairReplacesAnUnreadableCopy) {
  const auto digests = store.get_inventory_digests();
  disk.fails_opens = true;
  EXPECT_FALSE(store.verify_copy(blob.id()));
  write_copy(store, blob.id(), blob.size());
  EXPECT_THAT(store.list_blobs(), ElementsAre(blob.id()));
  EXPECT_EQ(store.get_inventory_digests(), digests);
}

TEST_F(DiskHealthCheckTest, DescriptorShortageUnlistsNoCopy) {
  disk.lacks_descriptors = true;
  EXPECT_TRUE(store.verify_copy(blob.id()));
}

TEST_F(DiskHealthCheckTest, ProbeRemovesTheTemporaryFileThatAFailedFileSystemKept) {
  std::unique_ptr<CopyWriter> writer = store.create_copy(blob.id() + "-unfinished");
  disk.stop_after_writes(0);
  writer.reset();
  disk.stop_after_writes(UINT64_MAX);
  const auto has_temporary_file = testing::Contains(testing::EndsWith(".tmp"));
  EXPECT_THAT(disk.list_directory({}), has_temporary_file);
  store.probe_disk();
  EXPECT_THAT(disk.list_directory({}), testing::Not(has_temporary_file));
}

TEST_F(DiskHealthCheckTest, CopyStaysListedIfItsDeletionFails) {
  disk.stop_after_writes(0);
  EXPECT_THROW(store.delete_blob(blob.id()), Error);
  EXPECT_THAT(store.list_blobs(), ElementsAre(blob.id()));
}

TEST_F(DiskHealthCheckTest, CopySurvivesReadErrorsOfAFailedFileSystem) {
  const auto flip_bit = [](std::string& bytes) { bytes[0] ^= 1; };
  disk.stop_after_writes(0);
  disk.edit_file(get_file_path(blob.id()), flip_bit);
  EXPECT_FALSE(store.verify_copy(blob.id()));
  disk.edit_file(get_file_path(blob.id()), flip_bit);
  store.retry_unreadable_copies();
  EXPECT_TRUE(has_intact_copy(store, blob));
}

}  // namespace
}  // namespace roundtrip
