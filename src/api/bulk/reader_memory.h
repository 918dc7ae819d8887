// The memory in which a node decodes stored results, for export and verification parts and for streams. One
// share is reserved (kApiMemoryBytes); further ones come from work memory that no job is using. Shares are
// granted in the order of the requests. Thread-safe.
#pragma once

#include <mutex>

#include "base/monotonic_condition.h"
#include "cluster/node/execution/memory_budget.h"

namespace roundtrip {

class ReaderMemory {
 public:
  struct Share {
    MemoryBudget::Lease lease;
    bool is_work_memory = false;
  };

  explicit ReaderMemory(MemoryBudget& work_memory) : work_memory_(work_memory) {}

  // Blocks, at most until every earlier request has had the reserved share. A holder must therefore never
  // wait for a client without a timeout.
  Share acquire_share();

  MemoryBudget& get_work_memory() const { return work_memory_; }
  size_t get_waiter_count() const;
  bool is_needed_by_job(const Share& share) const { return share.is_work_memory && !work_memory_.is_idle(); }

 private:
  Share try_acquire_share();
  void release_reserved_share();

  MemoryBudget& work_memory_;
  mutable std::mutex mutex_;
  MonotonicCondition state_changed_;
  uint64_t request_count_ = 0;
  uint64_t grant_count_ = 0;
  bool is_reserved_share_free_ = true;
};

}  // namespace roundtrip
