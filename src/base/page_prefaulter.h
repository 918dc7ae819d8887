// Fills the cache of a PageAllocator while a core is idle. A hypervisor takes back the pages that its guest
// has freed, and the next touch then costs up to 3 s per GB. The phases before the search have idle time at
// their start, and need most of their memory at their end. See journal/prefaulting.md.
#pragma once

#include <sched.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>

#include "base/page_allocator.h"

namespace roundtrip {

// Whether the machine has no more runnable threads than cores, the caller included.
bool has_idle_core();

// Thread-safe.
class PagePrefaulter {
 public:
  // That of the global allocator. It is never destroyed.
  static PagePrefaulter& get_global_prefaulter();
  explicit PagePrefaulter(PageAllocator& allocator, std::function<bool()> is_core_idle = has_idle_core,
                          int scheduling_policy = SCHED_IDLE)
      : allocator_(allocator),
        is_core_idle_(std::move(is_core_idle)),
        scheduling_policy_(scheduling_policy) {}

  // Returns at once. Within the next minute, the process grows to `resident_bytes` if the cores have time for
  // that. Replaces the previous request.
  void request_pages(size_t resident_bytes);
  bool is_running() const;
  // Call it before writing `size_bytes` to a file. During a request's minute, it frees as many cached pages.
  // The kernel takes the most recently freed pages for its page cache, and the hypervisor still backs those.
  void donate_pages(size_t size_bytes);

 private:
  using Clock = std::chrono::steady_clock;

  void serve_requests(const std::stop_token& stop_token);
  // Returns their size, which is smaller if the cores become busy.
  size_t cache_fresh_pages();

  PageAllocator& allocator_;
  const std::function<bool()> is_core_idle_;
  const int scheduling_policy_;
  std::atomic<Clock::time_point> end_time_ = Clock::time_point::min();
  std::atomic<size_t> written_bytes_ = 0;
  mutable std::mutex mutex_;
  size_t requested_bytes_ = 0;
  size_t missing_bytes_ = 0;
  bool is_running_ = false;
  std::jthread thread_;
};

}  // namespace roundtrip
