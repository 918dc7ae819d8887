// Access to local and s3:// input files.
#pragma once

#include <arrow/filesystem/filesystem.h>
#include <arrow/io/interfaces.h>
#include <arrow/memory_pool.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/protected_paths.h"
#include "ingest/ingest.pb.h"
#include "input/files/reader_budget.h"

namespace roundtrip {

// Each read of an S3 object is one request.
inline constexpr int64_t kS3ReadBytes = int64_t{4} << 20;

inline std::string get_file_name(const std::string& path) { return path.substr(path.rfind('/') + 1); }

// Throws kUnavailable if `status` is a fault of the node, the network or the server, kInternal if an
// allocation has failed, and kInvalidInput for any other failure.
void check_read_status(const arrow::Status& status, std::string_view path);

template <class T>
T get_read_result(arrow::Result<T> result, std::string_view path) {
  check_read_status(result.status(), path);
  return std::move(result).ValueUnsafe();
}

// Throws kInvalidInput unless the size and the modification time agree.
void check_same_version(const ListedFile& file, const ListedFile& current);

// For a ListedFile or a FileCopy. Earlier versions stored no inode.
bool has_same_token(const auto& listed, const ListedFile& current) {
  return listed.change_token() == current.change_token() &&
         (listed.inode() == 0 || listed.inode() == current.inode());
}

struct PathInfo {
  arrow::fs::FileType type;
  ListedFile file;  // size and modified_ns are set for a regular file
};

using EntryPredicate = std::function<bool(const PathInfo&)>;

class S3InputClient;

// Paths are absolute or s3:// URIs. Holds one connection per bucket. Not thread-safe.
class InputFileSystem {
 public:
  // `on_access` is called with the path before each operation that may block, and may throw.
  explicit InputFileSystem(std::function<void(const std::string&)> on_access = {});
  ~InputFileSystem();

  // Shared by the readers of all open files.
  ReaderBudget& get_reader_budget() { return reader_budget_; }

  void report_access(const std::string& path) const;
  // Follows symbolic links. If an S3 key is both an object and a prefix, it is the prefix if the object is
  // empty. A `path` that ends with a slash is never a file.
  PathInfo get_info(const std::string& path);
  // A dangling symbolic link is listed as NotFound. In S3, a slash at the end of `path` follows an empty
  // name, as in the directory "a/" of the key "a//b". Only the entries that satisfy `should_keep` are held in
  // memory; if it keeps a file, it must keep a directory of the same path.
  std::vector<PathInfo> list_directory(const std::string& path, const EntryPredicate& should_keep);
  // See S3InputClient::may_hide_keys. `entries` are from list_directory of `path`.
  bool may_hide_entries(const std::string& path, std::span<const PathInfo> entries);
  // Accesses none of the entries. Visits nothing if `directory` is absent or may not be listed.
  void visit_local_names(const std::string& directory,
                         const std::function<void(const std::string&)>& visit) const;
  // Throws kInvalidInput for a protected path, as does find_version.
  std::shared_ptr<arrow::io::RandomAccessFile> open_file(const ListedFile& file);
  // The current size, modification time and change token; absent unless `path` is a regular file. Opens the
  // file, so it also throws if that is not permitted. See ListedFile::is_unlistable.
  std::optional<ListedFile> find_version(const std::string& path, bool is_unlistable = false);
  // Whether `current`, from find_version, has the change token and the inode of `listed`.
  bool has_listed_token(const ListedFile& listed, const ListedFile& current);

 private:
  S3InputClient& get_s3_client(const std::string& path);

  std::function<void(const std::string&)> on_access_;
  ReaderBudget reader_budget_;
  ProtectedPathCheck protected_path_check_;
  std::shared_ptr<arrow::fs::FileSystem> local_file_system_;
  std::map<std::string, std::unique_ptr<S3InputClient>> s3_clients_;  // by "s3://BUCKET"
};

}  // namespace roundtrip
