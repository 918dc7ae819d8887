// Anonymous huge-page mappings, of which released ones are kept for reuse. A mapping may be larger than its
// user asked for. That surplus and the released mappings together stay within a limit. Thread-safe.
#pragma once

#include <cstddef>
#include <map>
#include <mutex>

namespace roundtrip {

class MappingCache {
 public:
  ~MappingCache() { set_limit(0); }

  // A surplus above a lower limit remains until its mapping is released.
  void set_limit(size_t bytes_max);
  // Keeps the contents. A null `memory` creates a mapping, with unspecified contents. Sizes are multiples of
  // the page size. Throws std::bad_alloc.
  void* resize_mapping(void* memory, size_t old_bytes, size_t new_bytes);
  void release_mapping(void* memory, size_t bytes);
  size_t get_retained_bytes();

 private:
  using ReleasedMappings = std::multimap<size_t, void*>;  // by size

  // These require `mutex_`.
  size_t take_surplus(void* memory);
  // The caller unmaps the result after unlocking.
  ReleasedMappings evict_mappings(size_t retained_bytes_max);

  std::mutex mutex_;
  size_t bytes_max_ = 0;
  size_t retained_bytes_ = 0;
  ReleasedMappings released_;
  std::map<void*, size_t> surplus_by_mapping_;
};

}  // namespace roundtrip
