#include "metadata/supervisor/etcd_output.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "base/error.h"

namespace roundtrip {
namespace {

constexpr uintmax_t kLogBytesMax = uintmax_t{16} << 20;
constexpr size_t kTailBytes = size_t{64} << 10;
constexpr size_t kReadBytes = size_t{16} << 10;

}  // namespace

EtcdOutput::EtcdOutput(std::filesystem::path log_path)
    : log_path_(std::move(log_path)), descriptor_(memfd_create("etcd-output", MFD_CLOEXEC)) {
  if (descriptor_ < 0) {
    throw Error(ErrorCode::kUnavailable, "cannot create a buffer for etcd's output: {}",
                std::generic_category().message(errno));
  }
  fcntl(descriptor_, F_SETFL, O_APPEND);
}

EtcdOutput::~EtcdOutput() {
  flush_output();
  close(descriptor_);
}

void EtcdOutput::flush_output() {
  std::array<char, kReadBytes> bytes;
  for (ssize_t size = 0; (size = pread(descriptor_, bytes.data(), bytes.size(), flushed_bytes_)) > 0;) {
    rotate_log();
    // The log is only for the operator, so a failed write is ignored.
    std::ofstream(log_path_, std::ios::app).write(bytes.data(), size);
    tail_.append(bytes.data(), size);
    tail_.erase(0, tail_.size() - std::min(tail_.size(), kTailBytes));
    flushed_bytes_ += size;
    fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, flushed_bytes_);
  }
}

void EtcdOutput::rotate_log() const {
  std::error_code error;
  if (file_size(log_path_, error) < kLogBytesMax || error) return;
  // The file is also the lock of the member's directory, so it cannot be renamed.
  copy_file(log_path_, log_path_.string() + ".1", std::filesystem::copy_options::overwrite_existing, error);
  resize_file(log_path_, 0, error);
}

}  // namespace roundtrip
