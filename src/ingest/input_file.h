// Access to local and s3:// input files, through Arrow's file systems.
#pragma once

#include <arrow/filesystem/filesystem.h>
#include <arrow/io/interfaces.h>
#include <arrow/memory_pool.h>

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "ingest/ingest.pb.h"

namespace roundtrip {

// Each read of an S3 object is one request.
inline constexpr int64_t kS3ReadBytes = int64_t{4} << 20;

// Throws kUnavailable if `status` is a network or device failure, and kInvalidInput for any other failure.
void check_read_status(const arrow::Status& status, std::string_view path);

template <class T>
T get_read_result(arrow::Result<T> result, std::string_view path) {
  check_read_status(result.status(), path);
  return std::move(result).ValueUnsafe();
}

// Throws kInvalidInput unless the size and the modification time agree.
void check_same_version(const ListedFile& file, const ListedFile& current);

struct PathInfo {
  arrow::fs::FileType type;
  ListedFile file;  // size and modified_ns are set for a regular file
};

// Paths are absolute or s3:// URIs. Holds one connection per bucket. Not thread-safe.
class InputFileSystem {
 public:
  // Follows symbolic links.
  PathInfo get_info(const std::string& path);
  // A dangling symbolic link is listed as NotFound.
  std::vector<PathInfo> list_directory(const std::string& path);
  std::shared_ptr<arrow::io::RandomAccessFile> open_file(const ListedFile& file);
  // Throws kInvalidInput if the file's size or modification time differs from that in `file`.
  void check_unchanged(const ListedFile& file);

 private:
  arrow::fs::FileSystem& get_file_system(std::string_view path);

  std::map<std::string, std::shared_ptr<arrow::fs::FileSystem>> file_systems_;  // by "s3://BUCKET", or ""
};

}  // namespace roundtrip
