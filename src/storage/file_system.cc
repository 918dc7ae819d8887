#include "storage/file_system.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "base/error.h"
#include "base/page_prefaulter.h"

namespace roundtrip {
namespace {

using Path = FileSystem::Path;

[[noreturn]] void throw_io_error(std::string_view operation, const Path& path, int error_number = errno) {
  ErrorCode code = ErrorCode::kUnavailable;
  if (error_number == ENOENT) code = ErrorCode::kNotFound;
  if (error_number == ENOSPC || error_number == EDQUOT || error_number == EFBIG) code = ErrorCode::kDiskFull;
  const std::string message = fmt::format("cannot {} {}: {}", operation, path.string(),
                                          std::generic_category().message(error_number));
  if (error_number == EMFILE || error_number == ENFILE || error_number == ENOMEM) {
    throw ResourceShortage(Error(code, "{}", message));
  }
  throw Error(code, "{}", message);
}

class PosixFile : public File {
 public:
  PosixFile(Path path, int flags)
      : path_(std::move(path)),
        descriptor_(TEMP_FAILURE_RETRY(open(path_.c_str(), flags | O_CLOEXEC, 0600))) {
    if (descriptor_ < 0) throw_io_error("open", path_);
  }
  PosixFile(const PosixFile&) = delete;
  ~PosixFile() override { close(descriptor_); }

  uint64_t get_size() override {
    struct stat status{};
    if (fstat(descriptor_, &status) != 0) throw_io_error("stat", path_);
    return status.st_size;
  }
  void read_at(uint64_t offset, std::span<uint8_t> output) override {
    while (!output.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(pread(descriptor_, output.data(), output.size(), offset));
      if (count < 0 && errno != EIO) throw_io_error("read", path_);
      if (count < 0) {
        throw DeviceReadError(
            Error(ErrorCode::kUnavailable, "cannot read {} at offset {}: I/O error", path_.string(), offset));
      }
      if (count == 0)
        throw Error(ErrorCode::kCorrupt, "cannot read {} at offset {}: end of file", path_.string(), offset);
      offset += count;
      output = output.subspan(count);
    }
  }
  void append(ByteSpan bytes) override {
    PagePrefaulter::get_global_prefaulter().donate_pages(bytes.size());
    while (!bytes.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(write(descriptor_, bytes.data(), bytes.size()));
      if (count < 0) throw_io_error("write", path_);
      bytes = bytes.subspan(count);
    }
  }
  // Without a WAIT flag the call does not consume a write-back error, so the later fsync still reports it.
  void start_write_back(uint64_t offset, uint64_t size) override {
    sync_file_range(descriptor_, offset, size, SYNC_FILE_RANGE_WRITE);
  }
  void sync() override {
    if (fsync(descriptor_) != 0) throw_io_error("sync", path_);
  }
  void drop_cache() override { posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED); }
  bool try_lock() override {
    if (flock(descriptor_, LOCK_EX | LOCK_NB) == 0) return true;
    if (errno != EWOULDBLOCK) throw_io_error("lock", path_);
    return false;
  }

 private:
  Path path_;
  int descriptor_;
};

class PosixFileSystem : public FileSystem {
 public:
  std::unique_ptr<File> create_file(const Path& path) override {
    return std::make_unique<PosixFile>(path, O_RDWR | O_CREAT | O_TRUNC);
  }
  std::unique_ptr<File> open_file(const Path& path) override {
    return std::make_unique<PosixFile>(path, O_RDONLY);
  }
  void rename_file(const Path& source, const Path& target) override {
    if (rename(source.c_str(), target.c_str()) != 0) throw_io_error("rename", source);
  }
  void remove_file(const Path& path) override {
    if (unlink(path.c_str()) != 0 && errno != ENOENT) throw_io_error("remove", path);
  }
  void create_directories(const Path& directory) override {
    const Path absolute = std::filesystem::absolute(directory);
    if (access(absolute.c_str(), F_OK) == 0) return;
    create_directories(absolute.parent_path());
    if (mkdir(absolute.c_str(), 0700) != 0 && errno != EEXIST) throw_io_error("create", absolute);
    sync_directory(absolute.parent_path());
  }
  void sync_directory(const Path& directory) override { PosixFile(directory, O_RDONLY | O_DIRECTORY).sync(); }
  std::vector<std::string> list_directory(const Path& directory) override {
    std::vector<std::string> names;
    try {
      for (const auto& entry : std::filesystem::directory_iterator(directory)) {
        names.push_back(entry.path().filename());
      }
    } catch (const std::filesystem::filesystem_error& error) {
      throw_io_error("list", directory, error.code().value());
    }
    return names;
  }
  uint64_t get_free_bytes(const Path& directory) override {
    struct statvfs status{};
    if (statvfs(directory.c_str(), &status) != 0) throw_io_error("query the free space of", directory);
    // A file system without a limit on inodes reports none.
    constexpr fsfilcnt_t kReservedInodeCount = 256;
    if (status.f_files > 0 && status.f_favail < kReservedInodeCount) return 0;
    return uint64_t{status.f_bavail} * status.f_frsize;
  }
};

}  // namespace

FileSystem& get_posix_file_system() {
  static PosixFileSystem file_system;
  return file_system;
}

void replace_file(FileSystem& file_system, const std::filesystem::path& path, ByteSpan contents) {
  const std::filesystem::path temporary_path = path.string() + ".new";
  const std::unique_ptr<File> file = file_system.create_file(temporary_path);
  file->append(contents);
  file->sync();
  file_system.rename_file(temporary_path, path);
  file_system.sync_directory(path.parent_path());
}

}  // namespace roundtrip
