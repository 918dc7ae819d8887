// Which directories an export syncs, and what they hold at that moment.
#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <map>
#include <set>

#include "results/export_file.h"
#include "unit/support/temporary_directory.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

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
    std::set<std::string>& names = current_recorder->names_by_directory_[path] = {};
    for (const auto& entry : fs::directory_iterator(path)) names.insert(entry.path().filename());
  }

  // As of the directory's last sync; empty if there was none.
  std::set<std::string> list_durable_names(const fs::path& directory) {
    return names_by_directory_[canonical(directory)];
  }

 private:
  static inline thread_local DirectorySyncRecorder* current_recorder = nullptr;
  std::map<fs::path, std::set<std::string>> names_by_directory_;
};

TEST(ExportSyncTest, MakesEveryCreatedDirectoryAndTheFileDurable) {
  const TemporaryDirectory directory;
  const fs::path& root = directory.get_path();
  DirectorySyncRecorder recorder;
  export_text("text", root / "export" / "cycles" / "part-0");
  EXPECT_THAT(recorder.list_durable_names(root), ElementsAre("export"));
  EXPECT_THAT(recorder.list_durable_names(root / "export"), ElementsAre("cycles"));
  EXPECT_THAT(recorder.list_durable_names(root / "export" / "cycles"), ElementsAre("part-0"));
}

TEST(ExportSyncTest, MakesARemovalDurable) {
  const TemporaryDirectory directory;
  const fs::path& root = directory.get_path();
  DirectorySyncRecorder recorder;
  for (const char* name : {"part-0", "part-1"}) export_text("text", root / name);
  remove_export_file(root / "part-1");
  EXPECT_THAT(recorder.list_durable_names(root), ElementsAre("part-0"));
}

}  // namespace
}  // namespace roundtrip

// Replaces the C library's function in this test program.
extern "C" int fsync(int descriptor) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  roundtrip::DirectorySyncRecorder::record_sync(descriptor);
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}
