#include "cluster/node/directory_stamp.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <fstream>
#include <sstream>
#include <utility>

#include "base/bytes.h"
#include "base/catch_error.h"
#include "base/random_id.h"
#include "storage/file_system.h"

namespace roundtrip {
namespace {

// The creation time is 0 on a file system that records none, so there every copy counts as the original.
std::string format_stamp(uint64_t directory_id, const std::filesystem::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) != 0 || (status.stx_mask & STATX_BTIME) == 0)
    status = {};
  return fmt::format("roundtrip directory stamp, version 1, created {}.{:09}, ID {:016x}",
                     status.stx_btime.tv_sec, status.stx_btime.tv_nsec, directory_id);
}

}  // namespace

DirectoryStamp::DirectoryStamp(std::filesystem::path path) : path_(std::move(path)) {
  std::string line;
  std::getline(std::ifstream(path_), line);
  std::istringstream(line.substr(line.rfind(' ') + 1)) >> std::hex >> directory_id_;
  if (line != format_stamp(directory_id_, path_)) directory_id_ = generate_random_id();
  if (!try_replace_file() && line.empty()) directory_id_ = 0;
}

bool DirectoryStamp::try_replace_file() {
  if (directory_id_ == 0) return false;
  const std::lock_guard lock(file_mutex_);
  const std::optional<Error> error = catch_error([this] {
    FileSystem& file_system = get_posix_file_system();
    // replace_file truncates this file, which keeps its creation time.
    const std::filesystem::path temporary_path = path_.string() + ".new";
    file_system.create_file(temporary_path);
    replace_file(file_system, path_, as_bytes(format_stamp(directory_id_, temporary_path) + "\n"));
  });
  if (error) spdlog::warn("directory_stamp_not_saved error={:?}", error->what());
  return !error;
}

}  // namespace roundtrip
