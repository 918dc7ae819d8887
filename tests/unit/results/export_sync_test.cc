// Which directories an export syncs, and what they hold at that moment.
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <filesystem>
#include <map>
#include <set>

#include "results/export/export_store.h"
#include "unit/support/temporary_directory.h"
#include "unit/support/throws_error.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

std::atomic<bool> should_fail_next_sync = false;

// Identifies a directory across a rename.
ino_t get_inode(const fs::path& path) {
  struct stat status{};
  EXPECT_EQ(stat(path.c_str(), &status), 0) << path;
  return status.st_ino;
}

// While it exists, records the entries that this thread's calls of fsync make durable.
class DirectorySyncRecorder {
 public:
  DirectorySyncRecorder() { current_recorder = this; }
  DirectorySyncRecorder(const DirectorySyncRecorder&) = delete;
  ~DirectorySyncRecorder() { current_recorder = nullptr; }

  static void record_sync(int descriptor) {
    if (current_recorder == nullptr) return;
    const fs::path path = fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
    if (!is_directory(path)) return;
    std::set<std::string>& names = current_recorder->names_by_inode_[get_inode(path)] = {};
    for (const auto& entry : fs::directory_iterator(path)) names.insert(entry.path().filename());
  }

  // As of the directory's last sync; empty if there was none.
  std::set<std::string> list_durable_names(const fs::path& directory) {
    return names_by_inode_[get_inode(directory)];
  }

 private:
  static inline thread_local DirectorySyncRecorder* current_recorder = nullptr;
  std::map<ino_t, std::set<std::string>> names_by_inode_;
};

void publish_one_part(ExportStore& store) {
  const std::string claim = store.create_claim();
  store.publish_files(claim, {}, std::vector{store.stage_part(claim, "cycles/part-0")->finish()}, "{}", true);
  store.revoke_claim(claim);
}

TEST(ExportSyncTest, MakesEveryCreatedDirectoryAndTheFileDurable) {
  const TemporaryDirectory directory;
  const fs::path& root = directory.get_path();
  DirectorySyncRecorder recorder;
  publish_one_part(*open_export_store(root / "export"));
  EXPECT_THAT(recorder.list_durable_names(root), ElementsAre("export"));
  EXPECT_THAT(recorder.list_durable_names(root / "export"),
              ElementsAre(testing::StartsWith("_IN_PROGRESS-"), "_SUCCESS", "cycles", "manifest.json"));
  EXPECT_THAT(recorder.list_durable_names(root / "export" / "cycles"), ElementsAre("part-0"));
}

TEST(ExportSyncTest, MakesARemovalDurable) {
  const TemporaryDirectory directory;
  const fs::path& root = directory.get_path();
  DirectorySyncRecorder recorder;
  const std::unique_ptr<ExportStore> store = open_export_store(root);
  publish_one_part(*store);
  const std::string claim = store->create_claim();
  // The last check is that before the manifest's rename.
  std::set<std::string> durable_names;
  store->set_client_check([&] { durable_names = recorder.list_durable_names(root); });
  store->publish_files(claim, store->list_files(), {}, "{}", false);
  EXPECT_THAT(durable_names, ElementsAre(claim));
}

// Linux reports a failed write-back once, so a second fsync would succeed.
TEST(ExportSyncTest, AFileIsNeverStagedAfterAFailedSync) {
  const TemporaryDirectory directory;
  const std::unique_ptr<ExportStore> store = open_export_store(directory.get_path());
  const std::string claim = store->create_claim();
  const std::unique_ptr<ExportFile> file = store->stage_part(claim, "cycles/part-0");
  file->append("1234");
  should_fail_next_sync = true;
  EXPECT_THAT([&] { file->finish(); }, throws_error(ErrorCode::kUnavailable, "Input/output error"));
  EXPECT_THROW(file->finish(), Error);
  EXPECT_EQ(std::distance(fs::directory_iterator(directory.get_path() / claim), {}), 1) << "only the token";
}

}  // namespace
}  // namespace roundtrip

// Replaces the C library's function in this test program.
extern "C" int fsync(int descriptor) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  if (roundtrip::should_fail_next_sync.exchange(false)) {
    errno = EIO;
    return -1;
  }
  roundtrip::DirectorySyncRecorder::record_sync(descriptor);
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}
