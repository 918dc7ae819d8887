// Allocates huge-page mappings, and reuses the pages of freed ones. The kernel clears every page that it
// supplies, which can cost as much as the pass that fills it. A cached page is instead moved into the next
// mapping with mremap, which copies nothing. Thread-safe.
#pragma once

#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <thread>
#include <unordered_map>
#include <vector>

namespace roundtrip {

class PageAllocator {
 public:
  // The allocator of every large Array. It is never destroyed.
  static PageAllocator& get_global_allocator();

  // Pages stay cached for at most `retention_time`, and only while the resident size of the process would be
  // within `resident_bytes_max` with all mappings resident in full. Until this is called, none is cached.
  void configure_cache(size_t resident_bytes_max, std::chrono::milliseconds retention_time);
  size_t get_cached_bytes() const;
  // Treats the free memory of the heap like cached pages: it is released after the retention time, or once
  // the resident size nears its limit. Releasing it at once would make the next user fault it in again.
  void schedule_heap_trim();

  // `memory` is null or an earlier result, whose contents are kept. Added bytes have arbitrary values. Zero
  // `size_bytes` frees the mapping. Only its first `filled_bytes` get cached pages. Throws std::bad_alloc.
  void* resize_mapping(void* memory, size_t size_bytes, size_t filled_bytes = SIZE_MAX);

 private:
  using Clock = std::chrono::steady_clock;
  // Starts at a huge page, and lies in one of the kernel's memory areas, as mremap requires.
  using Extent = std::span<std::byte>;
  using Extents = std::vector<Extent>;

  struct CachedExtent {
    std::byte* address;
    Clock::time_point expiry_time;
  };

  void grow_mapping(Extents& extents, size_t size_bytes, size_t filled_bytes);
  void shrink_mapping(Extents& extents, size_t size_bytes);
  void cache_or_unmap(Extent extent);
  // Unmaps the extents that expire by `time`, and those above the limit. Unlocks `lock`.
  void evict_extents(std::unique_lock<std::mutex>& lock, Clock::time_point time = Clock::time_point::min());
  // Requires `mutex_`.
  bool try_start_monitor();
  // Returns once the cache is empty and no trim is scheduled.
  void monitor_cache(const std::stop_token& stop_token);
  void trim_heap_if_due(size_t added_bytes);
  // Requires `mutex_`. Returns whole huge pages, at most `size_bytes` in total.
  Extents take_cached_extents(size_t size_bytes);

  mutable std::mutex mutex_;
  size_t resident_bytes_max_ = 0;
  std::chrono::milliseconds retention_time_{0};
  std::unordered_map<void*, Extents> mappings_;
  std::multimap<size_t, CachedExtent> cache_;  // by size
  size_t mapped_bytes_ = 0;
  size_t cached_bytes_ = 0;
  size_t other_bytes_ = 0;  // by which the resident size exceeded those two when it was last read
  std::optional<Clock::time_point> heap_trim_time_;
  bool is_monitor_running_ = false;
  std::condition_variable_any monitor_resumed_;
  std::jthread monitor_;
};

// Of this process; 0 if it is unknown.
size_t read_resident_bytes();

}  // namespace roundtrip
