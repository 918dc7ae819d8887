// A node's work memory. The coordinator never plans more than fits, but a cancelled attempt holds its memory
// until its threads have ended, and the next one must wait for that. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <stop_token>

namespace roundtrip {

class MemoryBudget {
 public:
  // Returns its bytes when the last copy is destroyed.
  using Lease = std::shared_ptr<void>;

  explicit MemoryBudget(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Blocks. Throws kOutOfMemory if `bytes` exceed the capacity, kAborted after a stop request, or
  // kUnavailable after a timeout, which breaks any cycle of waiting attempts.
  Lease acquire_bytes(uint64_t bytes, const std::stop_token& stop_token);

 private:
  const uint64_t capacity_bytes_;
  std::atomic<uint64_t> used_bytes_ = 0;
};

}  // namespace roundtrip
