#include "results/export_file.h"

#include <arrow/filesystem/localfs.h>
#include <arrow/filesystem/s3fs.h>
#include <arrow/memory_pool.h>
#include <arrow/util/io_util.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <random>

#include "base/compute_pool.h"
#include "base/error.h"
#include "base/s3_uri.h"
#include "storage/file_system.h"

namespace roundtrip {
namespace {

// The server may still apply a write that the client has abandoned and repeated, even after the object has
// been deleted. The SDK's default of 3 s abandons writes to a server that is merely slow.
constexpr double kS3RequestTimeoutSeconds = 120;

template <class T>
T get_export_result(arrow::Result<T> result, std::string_view location) {
  check_export_status(result.status(), location);
  return std::move(result).ValueUnsafe();
}

void log_failure(const arrow::Status& status) {
  if (!status.ok()) spdlog::warn("export_cleanup_failed error={:?}", status.ToString());
}

struct ResolvedLocation {
  std::shared_ptr<arrow::fs::FileSystem> file_system;
  std::string path;  // without a trailing slash
};

ResolvedLocation resolve_location(const std::string& location) {
  const arrow::io::IOContext io_context(arrow::system_memory_pool());
  ResolvedLocation resolved;
  if (is_s3_uri(location)) {
    check_export_status(arrow::fs::EnsureS3Initialized(), location);
    const std::string bucket_uri(get_s3_bucket_uri(location));
    auto options = get_export_result(arrow::fs::S3Options::FromUri(bucket_uri), location);
    options.background_writes = false;  // their queue has no bound
    options.allow_delayed_open = true;
    options.request_timeout = kS3RequestTimeoutSeconds;
    resolved = {get_export_result(arrow::fs::S3FileSystem::Make(options, io_context), location),
                std::string(remove_s3_scheme(location))};
  } else if (location.empty() || location.find("://") != std::string::npos) {
    throw Error(ErrorCode::kInvalidInput, "export location {:?} is neither a path nor an s3:// URI",
                location);
  } else {
    resolved = {std::make_shared<arrow::fs::LocalFileSystem>(io_context),
                std::filesystem::absolute(location)};
  }
  while (resolved.path.size() > 1 && resolved.path.back() == '/') resolved.path.pop_back();
  return resolved;
}

}  // namespace

void check_export_status(const arrow::Status& status, std::string_view location) {
  if (status.ok()) return;
  const int error_number = arrow::internal::ErrnoFromStatus(status);
  const auto is_error_number = [&](int other) { return other == error_number; };
  const auto is_in_message = [&](const char* text) {
    return status.message().find(text) != std::string::npos;
  };
  ErrorCode code = ErrorCode::kUnavailable;
  if (std::ranges::any_of(std::array{ENOSPC, EDQUOT, EFBIG}, is_error_number)) code = ErrorCode::kDiskFull;
  if (status.IsInvalid() ||
      std::ranges::any_of(std::array{EACCES, EPERM, EROFS, ENOTDIR, EISDIR, EEXIST, ENAMETOOLONG},
                          is_error_number) ||
      std::ranges::any_of(std::array{"ACCESS_DENIED", "NO_SUCH_BUCKET"}, is_in_message)) {
    code = ErrorCode::kInvalidInput;
  }
  throw Error(code, "cannot export to {}: {}", location, status.ToString());
}

// Parquet's writer closes its stream even when it is destroyed by an exception, which would publish a valid
// but truncated S3 object.
class ExportFile::Stream : public arrow::io::OutputStream {
 public:
  explicit Stream(ExportFile& owner) : owner_(owner) {}

  arrow::Status Write(const void* data, int64_t size) override {
    std::optional<ComputePool::BlockingScope> blocking;
    if (owner_.temporary_path_.empty()) blocking.emplace();
    if (owner_.stream_status_.ok()) owner_.stream_status_ = owner_.file_->Write(data, size);
    return owner_.stream_status_;
  }
  arrow::Result<int64_t> Tell() const override { return owner_.file_->Tell(); }
  arrow::Status Close() override { return arrow::Status::OK(); }
  bool closed() const override { return false; }

 private:
  ExportFile& owner_;
};

ExportFile::ExportFile(std::string location)
    : location_(std::move(location)), stream_(std::make_shared<Stream>(*this)) {
  const ComputePool::BlockingScope blocking;
  ResolvedLocation resolved = resolve_location(location_);
  file_system_ = std::move(resolved.file_system);
  path_ = std::move(resolved.path);
  if (!is_s3_uri(location_)) {
    const std::filesystem::path path(path_);
    std::error_code ignored_error;
    std::filesystem::path ancestor = path.parent_path();
    while (ancestor.has_relative_path() && !exists(ancestor, ignored_error))
      ancestor = ancestor.parent_path();
    check_export_status(file_system_->CreateDir(path.parent_path()), location_);
    for (auto created = path.parent_path(); created != ancestor; created = created.parent_path()) {
      get_posix_file_system().sync_directory(created.parent_path());
    }
    std::random_device random;
    temporary_path_ = path.parent_path() /
                      fmt::format(".{}.{:08x}{:08x}.tmp", path.filename().string(), random(), random());
  }
  file_ = get_export_result(file_system_->OpenOutputStream(temporary_path_.empty() ? path_ : temporary_path_),
                            location_);
}

ExportFile::~ExportFile() {
  if (!file_->closed()) log_failure(file_->Abort());
  std::error_code ignored_error;
  if (!temporary_path_.empty()) std::filesystem::remove(temporary_path_, ignored_error);
}

void ExportFile::append(std::string_view bytes) { check_export_status(stream_->Write(bytes), location_); }

void ExportFile::check_stream() const { check_export_status(stream_status_, location_); }

uint64_t ExportFile::finish() {
  check_stream();
  const ComputePool::BlockingScope blocking;
  const uint64_t size = get_export_result(file_->Tell(), location_);
  check_export_status(file_->Close(), location_);
  if (temporary_path_.empty()) return size;
  FileSystem& posix = get_posix_file_system();
  posix.open_file(temporary_path_)->sync();
  check_export_status(file_system_->Move(temporary_path_, path_), location_);
  posix.sync_directory(std::filesystem::path(path_).parent_path());
  return size;
}

void export_text(std::string_view text, const std::string& location) {
  ExportFile file(location);
  file.append(text);
  file.finish();
}

std::map<std::string, uint64_t> list_export_files(const std::string& directory) {
  const auto [file_system, path] = resolve_location(directory);
  arrow::fs::FileSelector selector;
  selector.base_dir = path;
  selector.allow_not_found = true;
  selector.recursive = true;
  std::map<std::string, uint64_t> sizes;
  for (const arrow::fs::FileInfo& info : get_export_result(file_system->GetFileInfo(selector), directory)) {
    if (info.IsFile()) sizes[std::filesystem::path(info.path()).lexically_relative(path)] = info.size();
  }
  return sizes;
}

bool has_export_file(const std::string& location) {
  const auto [file_system, path] = resolve_location(location);
  return get_export_result(file_system->GetFileInfo(path), location).IsFile();
}

void remove_export_file(const std::string& location) {
  const auto [file_system, path] = resolve_location(location);
  const arrow::Status status = file_system->DeleteFile(path);
  if (!status.ok() && has_export_file(location)) check_export_status(status, location);
  if (status.ok() && !is_s3_uri(location)) {
    get_posix_file_system().sync_directory(std::filesystem::path(path).parent_path());
  }
}

void finalize_s3() { log_failure(arrow::fs::EnsureS3Finalized()); }

}  // namespace roundtrip
