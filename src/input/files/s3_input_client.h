// The S3 requests of a job's input. Arrow's file system lists no ETags, takes a truncated page without keys
// for the end of a prefix, and refuses keys with "//".
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "input/files/input_file.h"

namespace Aws::S3 {  // NOLINT(readability-identifier-naming)
class S3Client;
}

namespace roundtrip {

// Paths are s3:// URIs in one bucket. The entries of `directory` have the key prefix `directory` + "/".
// Methods throw like check_read_status.
class S3InputClient {
 public:
  // For the bucket of `path`.
  explicit S3InputClient(const std::string& path);

  // From a HEAD request. See ListedFile::is_unlistable.
  std::optional<ListedFile> find_object(const std::string& path, bool is_unlistable = false) const;
  // Whether the server refuses to list `path`. It is asked once for the bucket.
  bool is_listing_denied(const std::string& path) const;
  // From a listing, whose ETags differ from those of a HEAD request on some servers.
  std::optional<ListedFile> find_listed_object(const std::string& path) const;
  bool has_directory(const std::string& directory) const;
  std::vector<PathInfo> list_directory(const std::string& directory, const EntryPredicate& should_keep,
                                       const std::function<void()>& on_page) const;
  // Whether delete markers may have hidden some of `entries`, a result of list_directory. That requires a
  // versioned bucket on a server other than AWS, which denies listing the versions.
  bool may_hide_keys(std::span<const PathInfo> entries) const;
  // All reads return one version: that of the last find_object, if it was for this path. Otherwise they fail
  // with a transient error.
  std::shared_ptr<arrow::io::RandomAccessFile> open_object(const ListedFile& file) const;

 private:
  enum class Versioning : uint8_t { kIrrelevant, kEnabled, kUnknown };

  // Passes each page of the keys and common prefixes that start with `prefix` to `visit_page`, until that
  // returns false.
  void list_pages(const std::string& prefix,
                  const std::function<bool(std::vector<PathInfo>)>& visit_page) const;

  // A server other than AWS may end a listing at a whole page of delete markers, as SeaweedFS 4.18 does. This
  // passes the current keys and common prefixes after `last_key` from a listing of the versions, which
  // includes the markers. With `is_recursive`, there are no common prefixes.
  void list_hidden_pages(const std::string& prefix, const std::string& last_key, bool is_recursive,
                         const std::function<bool(std::vector<PathInfo>)>& visit_page) const;
  Versioning get_versioning(const std::string& path) const;

  std::shared_ptr<Aws::S3::S3Client> client_;
  mutable std::optional<Versioning> versioning_;
  mutable bool are_versions_denied_ = false;
  mutable ListedFile last_found_object_;
  mutable std::optional<bool> is_listing_denied_;
  mutable bool has_listed_page_ = false;
  // Listed common prefixes whose names XML may have altered. An altered one would list as empty.
  mutable std::set<std::string> unverified_prefixes_;
};

}  // namespace roundtrip
