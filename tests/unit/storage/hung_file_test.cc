// Reads of single files that never end.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <future>

#include "storage/read_pool.h"
#include "unit/storage/faulty_file_system.h"
#include "unit/storage/test_blobs.h"
#include "unit/support/wait_until.h"

namespace roundtrip {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr uint32_t kHungProbeCount = 16;

// An open of a path with "hung" that starts while `has_hung_files` blocks until release_opens.
class HungFileSystem : public FaultyFileSystem {
 public:
  std::unique_ptr<File> open_file(const Path& path) override {
    if (has_hung_files && path.string().find("hung") != std::string::npos) {
      ++blocked_count;
      is_released_.wait(false);
    }
    return FaultyFileSystem::open_file(path);
  }
  void release_opens() {
    is_released_ = true;
    is_released_.notify_all();
  }

  std::atomic<bool> has_hung_files = false;
  std::atomic<unsigned> blocked_count = 0;

 private:
  std::atomic<bool> is_released_ = false;
};

class HungFileTest : public testing::Test {
 protected:
  HungFileTest() {
    spdlog::set_level(spdlog::level::off);
    restart_store();
    write_copy(*store, "job/a/hung", 100);
    write_copy(*store, "job/a/intact", 100);
  }
  ~HungFileTest() override { disk.release_opens(); }

  void restart_store() {
    store.emplace(LocalStoreOptions{.directory = "/blobs", .reserve_bytes = 0, .trailer_timeout = 3s}, disk);
  }
  // Counts probes only while `action` waits for a blocked open.
  void run_with_probes(const std::function<void()>& action) {
    const unsigned blocked_count = disk.blocked_count;
    const auto result = std::async(std::launch::async, action);
    while (result.wait_for(1ms) != std::future_status::ready) {
      if (disk.blocked_count > blocked_count) store->unlist_hung_copies(kHungProbeCount);
    }
  }
  void retry_copies(unsigned count) {
    for (; count > 0; --count) {
      run_with_probes([&] { store->retry_unreadable_copies(); });
      store->unlist_hung_copies(kHungProbeCount);
    }
  }

  HungFileSystem disk;
  std::optional<LocalStore> store;
};

TEST_F(HungFileTest, StoreOpensWithTheOtherCopies) {
  for (int index = 0; index < 3; ++index) write_copy(*store, fmt::format("job/a/hung-{}", index), 1);
  disk.has_hung_files = true;
  restart_store();
  EXPECT_THAT(store->list_blobs(), ElementsAre("job/a/intact"));
  disk.has_hung_files = false;
  retry_copies(1);
  EXPECT_EQ(store->list_blobs().size(), 5);
}

TEST_F(HungFileTest, RetriesBlockFewThreadsAndListTheCopyAgain) {
  disk.has_hung_files = true;
  run_with_probes([&] { store->verify_copy("job/a/hung"); });
  retry_copies(1000);
  EXPECT_THAT(store->list_blobs(), ElementsAre("job/a/intact"));
  EXPECT_LE(disk.blocked_count, 15);
  disk.has_hung_files = false;
  retry_copies(2000);
  EXPECT_TRUE(has_intact_copy(*store, make_blob_ref("job/a/hung", 100)));
}

TEST_F(HungFileTest, HungRetryOfADroppedCopyDoesNotBlockTheOthers) {
  for (const std::string name : {"hung", "intact"}) {
    const auto flip_bit = [](std::string& bytes) { bytes[0] ^= 1; };
    disk.edit_file(get_file_path("job/a/" + name), flip_bit);
    EXPECT_FALSE(store->verify_copy("job/a/" + name));
    disk.edit_file("/blobs/job+a+" + name + ".corrupt", flip_bit);
  }
  disk.has_hung_files = true;
  retry_copies(1);
  EXPECT_THAT(store->list_blobs(), ElementsAre("job/a/intact"));
}

TEST_F(HungFileTest, ReadsOfOneBlobLeaveThreadsForTheOthers) {
  std::atomic<unsigned> ended_count = 0;
  ReadPool pool({.shared_thread_count = 2, .thread_count_max = 3, .hang_timeout = 1h});
  disk.has_hung_files = true;
  for (const char* blob_id : {"job/a/hung", "job/a/intact"}) {
    for (int read = 0; read < 10; ++read) {
      pool.submit_read(blob_id, [&, blob_id] {
        disk.open_file(get_file_path(blob_id));
        ++ended_count;
      });
    }
  }
  wait_until([&] { return ended_count == 10 && disk.blocked_count == 2; });
  disk.release_opens();
  wait_until([&] { return ended_count == 20; });
}

}  // namespace
}  // namespace roundtrip
