#include "input/listing/input_limits.h"

#include <malloc.h>

#include "base/divider.h"

namespace roundtrip {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;
// The peak of a coordinator that lists, stores and plans an input of small files, beside the previous job's
// list of the same size.
constexpr uint64_t kBaseMemoryBytes = 90 * kMebibyte;
constexpr uint64_t kMemoryBytesPerFile = 1800;
constexpr double kMemoryBytesPerPathByte = 5.5;
// Leaves room for the graph.
constexpr uint64_t kAdviceFactor = 2;
constexpr uint64_t kReleasedFileCountMin = 1000;

}  // namespace

void release_list_memory(uint64_t file_count) {
  if (file_count >= kReleasedFileCountMin) malloc_trim(0);
}

void InputLimitCheck::add_paths(uint64_t file_count, uint64_t path_bytes) {
  file_count_ += file_count;
  path_bytes_ += path_bytes;
  if (file_count_ <= kInputFileCountMax && path_bytes_ <= kInputPathBytesMax) return;
  throw InputLimitError(ErrorCode::kInvalidInput,
                        "the input has more than {} files or {} MiB of paths; combine them into fewer files",
                        kInputFileCountMax, kInputPathBytesMax >> 20);
}

bool InputLimitCheck::fits_memory() const {
  return node_memory_bytes_ == 0 || estimate_memory_bytes() <= node_memory_bytes_;
}

void InputLimitCheck::check_memory() const {
  if (fits_memory()) return;
  const uint64_t mebibytes = divide_rounding_up(estimate_memory_bytes(), kMebibyte);
  ListMemoryError error(
      ErrorCode::kInvalidInput,
      "the list of {} input files takes {} MiB of memory, but the coordinator has {} MiB; "
      "combine them into fewer files, or give the nodes more: --node-memory {}MiB is enough "
      "for the list",
      file_count_, mebibytes, node_memory_bytes_ / kMebibyte, kAdviceFactor * mebibytes);
  error.file_count = file_count_;
  error.path_bytes = path_bytes_;
  throw error;
}

uint64_t InputLimitCheck::estimate_memory_bytes() const {
  return kBaseMemoryBytes + file_count_ * kMemoryBytesPerFile +
         static_cast<uint64_t>(static_cast<double>(path_bytes_) * kMemoryBytesPerPathByte);
}

}  // namespace roundtrip
