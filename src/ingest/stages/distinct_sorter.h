#pragma once

#include <functional>
#include <list>
#include <span>

#include "exchange/spill_queue.h"
#include "pipeline/task.h"

namespace roundtrip {

// An external sort of 64-bit keys that removes duplicates. Duplicates are removed before anything is spilled,
// so input with few distinct keys stays in memory however long it is.
class DistinctSorter {
 public:
  using KeyVisitor = std::function<void(std::span<const uint64_t> keys)>;

  explicit DistinctSorter(TaskContext& context) : context_(context) {}

  // Returns space for `count` keys. `memory_bytes` is what the sorter may use from now on.
  uint64_t* append_keys(size_t count, size_t memory_bytes) {
    if ((keys_.size() + count) * sizeof(uint64_t) > memory_bytes) [[unlikely]] {
      release_memory(memory_bytes);
    }
    return keys_.extend(count);
  }

  // Calls `visit` with the distinct keys in ascending order, and leaves the sorter empty.
  void drain_keys(const KeyVisitor& visit);

 private:
  void release_memory(size_t memory_bytes);

  TaskContext& context_;
  Array<uint64_t> keys_;
  std::list<SpillQueue> runs_;
};

}  // namespace roundtrip
