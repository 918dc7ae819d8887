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
  explicit DirectoryStamp(std::filesystem::path path);

  // 0 if the file was absent and could not be written.
  uint64_t get_directory_id() const { return directory_id_; }
  // Gives the file a new creation time, so that a restore which skips unchanged files overwrites it too.
  // After a failure, the previous file stays valid.
  bool try_replace_file();

 private:
  const std::filesystem::path path_;
  uint64_t directory_id_ = 0;
  std::mutex file_mutex_;
};

}  // namespace roundtrip
