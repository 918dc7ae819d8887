#include "metadata/supervisor/timeline_file.h"

#include "base/error.h"
#include "metadata/checked_block.h"
#include "net/credential_file.h"
#include "storage/file_system.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFileName = "timeline";
constexpr const char* kCopyFileName = "timeline.copy";
constexpr BlockFormat kFormat{.magic = "RTTIMELN", .version = 1, .size_bytes = 4096};

}  // namespace

Timeline read_timeline(const fs::path& data_directory) {
  for (const char* name : {kFileName, kCopyFileName}) {
    if (Timeline timeline; try_read_checked_block(data_directory / name, kFormat, timeline)) return timeline;
  }
  // The copy is created first, and may be torn.
  if (!exists(data_directory / kFileName)) return {};
  throw Error(ErrorCode::kCorrupt, "{} and its copy do not match their checksums",
              (data_directory / kFileName).string());
}

void write_timeline(const fs::path& data_directory, const Timeline& timeline) {
  const std::string contents = encode_checked_block(kFormat, timeline);
  if (!exists(data_directory)) {
    get_posix_file_system().create_directories(data_directory);
    fs::permissions(data_directory, fs::perms::owner_all);
  }
  for (const char* name : {kCopyFileName, kFileName}) {
    const bool is_new = !exists(data_directory / name);
    // Equal contents may not have been synced yet.
    overwrite_private_file(data_directory / name, contents);
    if (is_new) sync_directory(data_directory);
  }
}

}  // namespace roundtrip
