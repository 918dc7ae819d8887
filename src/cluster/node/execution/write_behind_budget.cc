#include "cluster/node/execution/write_behind_budget.h"

#include <algorithm>
#include <array>

#include "storage/blob_service.h"

namespace roundtrip {
namespace {

// A few seconds of a slow disk. That much work is repeated if the node fails.
constexpr uint64_t kUnsyncedBytesMax = uint64_t{256} << 20;
constexpr uint64_t kResidentDivisor = 32;
constexpr uint64_t kResidentBytesMax = uint64_t{32} << 20;
// For the thread that waits for an attempt's copies, and for its results.
constexpr uint64_t kAttemptResidentBytes = 128 << 10;

}  // namespace

WriteBehindBudget::WriteBehindBudget(uint64_t work_memory_bytes, unsigned attempt_count_max)
    : attempt_count_(attempt_count_max),
      unsynced_bytes_(kUnsyncedBytesMax),
      resident_bytes_(std::min(work_memory_bytes / kResidentDivisor, kResidentBytesMax)) {}

MemoryBudget::Lease WriteBehindBudget::try_acquire_segments(std::span<const uint64_t> segment_sizes) {
  uint64_t unsynced_bytes = 0;
  uint64_t resident_bytes = kAttemptResidentBytes;
  for (const uint64_t size : segment_sizes) {
    unsynced_bytes += size;
    // A writer keeps its last part, whose buffer grows by doubling.
    resident_bytes += std::min<uint64_t>(2 * size, kBlobPartBytesMax);
  }
  const std::array leases = {attempt_count_.try_acquire_bytes(1),
                             unsynced_bytes_.try_acquire_bytes(unsynced_bytes),
                             resident_bytes_.try_acquire_bytes(resident_bytes)};
  if (std::ranges::count(leases, nullptr) > 0) return nullptr;
  return std::make_shared<std::array<MemoryBudget::Lease, leases.size()>>(leases);
}

}  // namespace roundtrip
