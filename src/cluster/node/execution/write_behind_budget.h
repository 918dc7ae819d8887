// Bounds the segments of a node whose workers have been released before the copies are synced. Thread-safe.
#pragma once

#include <span>

#include "cluster/node/execution/memory_budget.h"

namespace roundtrip {

class WriteBehindBudget {
 public:
  WriteBehindBudget(uint64_t work_memory_bytes, unsigned attempt_count_max);

  // Returns null unless one more attempt, with segments of `segment_sizes`, is within the bounds.
  MemoryBudget::Lease try_acquire_segments(std::span<const uint64_t> segment_sizes);

 private:
  MemoryBudget attempt_count_;
  MemoryBudget unsynced_bytes_;  // in the page caches of the holders
  MemoryBudget resident_bytes_;  // in this process, as a part of its overhead for messages in flight
};

}  // namespace roundtrip
