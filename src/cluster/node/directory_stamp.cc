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

// The times are 0 on a file system without creation times, so there every copy counts as the original.
struct statx read_file_times(const std::filesystem::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME | STATX_MTIME, &status) != 0 ||
      (status.stx_mask & STATX_BTIME) == 0)
    status = {};
  return status;
}

bool is_copied_file(const std::filesystem::path& path) {
  const struct statx status = read_file_times(path);
  return std::pair(status.stx_btime.tv_sec, status.stx_btime.tv_nsec) >
         std::pair(status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec);
}

std::string format_stamp(uint64_t directory_id, bool is_unstamped_copy, const std::filesystem::path& path) {
  const struct statx status = read_file_times(path);
  return fmt::format("roundtrip directory stamp, version 1, created {}.{:09}, {}ID {:016x}",
                     status.stx_btime.tv_sec, status.stx_btime.tv_nsec,
                     is_unstamped_copy ? "unstamped copy, " : "", directory_id);
}

}  // namespace

DirectoryStamp::DirectoryStamp(std::filesystem::path path, const std::filesystem::path& reference_path)
    : path_(std::move(path)) {
  std::string line;
  std::getline(std::ifstream(path_), line);
  std::istringstream(line.substr(line.rfind(' ') + 1)) >> std::hex >> directory_id_;
  is_unstamped_copy_ = line == format_stamp(directory_id_, true, path_);
  const bool is_valid = is_unstamped_copy_ || line == format_stamp(directory_id_, false, path_);
  if (!is_valid) directory_id_ = generate_random_id();
  // A restore that deletes no files leaves a later stamp valid.
  if ((is_valid || line.empty()) && is_copied_file(reference_path)) is_unstamped_copy_ = true;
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
    replace_file(file_system, path_,
                 as_bytes(format_stamp(directory_id_, is_unstamped_copy_, temporary_path) + "\n"));
  });
  if (error) spdlog::warn("directory_stamp_not_saved error={:?}", error->what());
  return !error;
}

}  // namespace roundtrip
