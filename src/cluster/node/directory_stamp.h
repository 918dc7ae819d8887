// Identifies a seed's data directory across restarts, but not across a restore of its files. The stamp file
// contains its own creation time, which no copy preserves. A restored block device or file system snapshot
// keeps that time, and so the ID. See "Lost or old metadata" in docs/cluster.md. Thread-safe.
#pragma once

#include <cstdint>
#include <filesystem>
#include <mutex>

namespace roundtrip {

class DirectoryStamp {
 public:
  // Draws a new ID if the file `path` is absent, damaged or a copy. Calls try_replace_file.
  // `reference_path` is a file that every release replaces at each start, after this call.
  explicit DirectoryStamp(std::filesystem::path path, const std::filesystem::path& reference_path = {});

  // 0 if the file was absent and could not be written.
  uint64_t get_directory_id() const { return directory_id_; }
  // Whether the directory was restored, under this ID, from a copy without a stamp. Only a copy that
  // preserves modification times is detected.
  bool is_unstamped_copy() const { return is_unstamped_copy_; }
  // Gives the file a new creation time, so that a restore which skips unchanged files overwrites it too.
  // After a failure, the previous file stays valid.
  bool try_replace_file();

 private:
  const std::filesystem::path path_;
  uint64_t directory_id_ = 0;
  bool is_unstamped_copy_ = false;
  std::mutex file_mutex_;
};

}  // namespace roundtrip
