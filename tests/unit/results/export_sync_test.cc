// Which directories an export syncs, and what they hold at that moment.
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <map>
#include <set>

#include "results/export_store.h"
#include "unit/support/temporary_directory.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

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
  store.publish_files(claim, std::vector{store.stage_part(claim, "cycles/part-0")->finish()}, "{}", true);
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
  store->remove_earlier_exports(claim);
  EXPECT_THAT(recorder.list_durable_names(root), ElementsAre(claim));
}

}  // namespace
}  // namespace roundtrip

// Replaces the C library's function in this test program.
extern "C" int fsync(int descriptor) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  roundtrip::DirectorySyncRecorder::record_sync(descriptor);
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}
