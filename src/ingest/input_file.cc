#include "ingest/input_file.h"

#include <arrow/filesystem/localfs.h>
#include <arrow/filesystem/s3fs.h>
#include <arrow/util/io_util.h>

#include <cerrno>
#include <filesystem>

#include "base/error.h"
#include "base/s3_uri.h"

namespace roundtrip {
namespace {

bool is_transient_failure(const arrow::Status& status) {
  const int error_number = arrow::internal::ErrnoFromStatus(status);
  if (error_number == EIO || error_number == ESTALE || error_number == EMFILE || error_number == ENFILE) {
    return true;
  }
  return std::ranges::any_of(std::array{"NETWORK_CONNECTION", "REQUEST_TIMEOUT", "SLOW_DOWN", "THROTTLING",
                                        "SERVICE_UNAVAILABLE", "INTERNAL_FAILURE"},
                             [&](const char* name) {
                               return status.message().find(std::string("AWS Error ") + name) !=
                                      std::string::npos;
                             });
}

PathInfo make_path_info(const std::string& path, const arrow::fs::FileInfo& info) {
  PathInfo result{info.type(), {}};
  result.file.set_path(path);
  if (info.IsFile()) {
    result.file.set_size(info.size());
    result.file.set_modified_ns(info.mtime().time_since_epoch().count());
  }
  return result;
}

}  // namespace

void check_read_status(const arrow::Status& status, std::string_view path) {
  if (status.ok()) return;
  throw Error(is_transient_failure(status) ? ErrorCode::kUnavailable : ErrorCode::kInvalidInput,
              "{}: cannot read the file: {}", path, status.ToString());
}

arrow::fs::FileSystem& InputFileSystem::get_file_system(std::string_view path) {
  const std::string root(is_s3_uri(path) ? get_s3_bucket_uri(path) : "");
  auto& file_system = file_systems_[root];
  if (file_system == nullptr) {
    const arrow::io::IOContext io_context(arrow::system_memory_pool());
    file_system = root.empty() ? std::make_shared<arrow::fs::LocalFileSystem>(io_context)
                               : get_read_result(arrow::fs::FileSystemFromUri(root, io_context), path);
  }
  return *file_system;
}

PathInfo InputFileSystem::get_info(const std::string& path) {
  return make_path_info(
      path, get_read_result(get_file_system(path).GetFileInfo(std::string(remove_s3_scheme(path))), path));
}

std::vector<PathInfo> InputFileSystem::list_directory(const std::string& path) {
  std::vector<PathInfo> entries;
  if (is_s3_uri(path)) {
    arrow::fs::FileSelector selector;
    selector.base_dir = remove_s3_scheme(path);
    for (const auto& info : get_read_result(get_file_system(path).GetFileInfo(selector), path)) {
      entries.push_back(make_path_info(std::string(kS3Scheme) + info.path(), info));
    }
    return entries;
  }
  // Arrow's local listing omits dangling symbolic links, which would shrink the input silently.
  try {
    for (const auto& entry : std::filesystem::directory_iterator(path))
      entries.push_back(get_info(entry.path()));
  } catch (const std::filesystem::filesystem_error& error) {
    throw Error(ErrorCode::kInvalidInput, "{}: cannot list the directory: {}", path, error.code().message());
  }
  return entries;
}

std::shared_ptr<arrow::io::RandomAccessFile> InputFileSystem::open_file(const ListedFile& file) {
  return get_read_result(
      get_file_system(file.path()).OpenInputFile(std::string(remove_s3_scheme(file.path()))), file.path());
}

void InputFileSystem::check_unchanged(const ListedFile& file) {
  const PathInfo current = get_info(file.path());
  if (current.type != arrow::fs::FileType::File) {
    throw Error(ErrorCode::kInvalidInput, "{}: the file was removed during the job", file.path());
  }
  check_same_version(file, current.file);
}

void check_same_version(const ListedFile& file, const ListedFile& current) {
  if (current.size() != file.size() || current.modified_ns() != file.modified_ns()) {
    throw Error(
        ErrorCode::kInvalidInput,
        "{}: the file changed during the job: size {} became {}, modification time {} ns became {} ns "
        "(if each machine has its own files, submit with --node-local)",
        file.path(), file.size(), current.size(), file.modified_ns(), current.modified_ns());
  }
}

}  // namespace roundtrip
