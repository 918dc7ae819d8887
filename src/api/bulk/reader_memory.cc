#include "api/bulk/reader_memory.h"

#include "cluster/node/process.h"

namespace roundtrip {
namespace {

// Enough for the largest blocks of a segment and the buffer of an S3 upload.
constexpr uint64_t kWorkMemoryShareBytes = uint64_t{64} << 20;
// MemoryBudget does not signal that memory has become spare.
constexpr std::chrono::milliseconds kPollInterval{20};

}  // namespace

ReaderMemory::Share ReaderMemory::acquire_share() {
  // Earlier holders have left free memory in the heaps of other threads.
  schedule_memory_release();
  std::unique_lock lock(mutex_);
  for (const uint64_t ticket = request_count_++;; state_changed_.wait_for(lock, kPollInterval)) {
    if (ticket != grant_count_) continue;
    if (Share share = try_acquire_share(); share.lease) {
      ++grant_count_;
      state_changed_.notify_all();
      return share;
    }
  }
}

size_t ReaderMemory::get_waiter_count() const {
  const std::lock_guard lock(mutex_);
  return request_count_ - grant_count_;
}

// Requires `mutex_`.
ReaderMemory::Share ReaderMemory::try_acquire_share() {
  if (!is_reserved_share_free_) {
    return {.lease = work_memory_.try_acquire_spare_bytes(kWorkMemoryShareBytes), .is_work_memory = true};
  }
  is_reserved_share_free_ = false;
  return {.lease = {this, [](ReaderMemory* memory) { memory->release_reserved_share(); }}};
}

void ReaderMemory::release_reserved_share() {
  const std::lock_guard lock(mutex_);
  is_reserved_share_free_ = true;
  state_changed_.notify_all();
}

}  // namespace roundtrip
