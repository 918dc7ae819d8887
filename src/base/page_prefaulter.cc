#include "base/page_prefaulter.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <algorithm>
#include <fstream>
#include <memory>
#include <utility>

#include "base/array.h"
#include "base/catch_error.h"
#include "base/scope_exit.h"
#include "base/sleep.h"

namespace roundtrip {
namespace {

constexpr std::chrono::milliseconds kBusyPollInterval{5};
constexpr std::chrono::minutes kRequestDuration{1};
constexpr size_t kExtentBytes = 8 * kHugePageBytes;
constexpr size_t kSmallPageBytes = 4096;

}  // namespace

bool has_idle_core() {
  std::ifstream text("/proc/loadavg");
  double load_average = 0;
  unsigned runnable_count = 0;
  return text >> load_average >> load_average >> load_average >> runnable_count &&
         runnable_count <= std::thread::hardware_concurrency();
}

PagePrefaulter& PagePrefaulter::get_global_prefaulter() {
  static PagePrefaulter* const prefaulter =
      std::make_unique<PagePrefaulter>(PageAllocator::get_global_allocator()).release();
  return *prefaulter;
}

void PagePrefaulter::request_pages(size_t resident_bytes) {
  const std::lock_guard lock(mutex_);
  missing_bytes_ = requested_bytes_ = resident_bytes;
  end_time_ = Clock::now() + kRequestDuration;
  if (is_running_) return;
  // If the operating system refuses the thread, the pages are touched when they are needed.
  is_running_ = !catch_error([this] {
    thread_ = std::jthread([this](const std::stop_token& stop_token) { serve_requests(stop_token); });
  });
}

bool PagePrefaulter::is_running() const {
  const std::lock_guard lock(mutex_);
  return is_running_;
}

void PagePrefaulter::donate_pages(size_t size_bytes) {
  if (Clock::now() >= end_time_.load()) return;
  const size_t offset = written_bytes_.fetch_add(size_bytes) % kHugePageBytes;
  const size_t donated_bytes = (offset + size_bytes) / kHugePageBytes * kHugePageBytes;
  if (donated_bytes == 0 || allocator_.get_cached_bytes() < donated_bytes) return;
  catch_error([&] {
    void* const pages = allocator_.resize_mapping(nullptr, donated_bytes);
    madvise(pages, donated_bytes, MADV_DONTNEED);
    allocator_.resize_mapping(pages, 0);
  });
}

size_t PagePrefaulter::cache_fresh_pages() {
  auto* const pages =
      static_cast<uint8_t*>(allocator_.resize_mapping(nullptr, kExtentBytes, /*filled_bytes=*/0));
  const ScopeExit cache_pages([&] { allocator_.resize_mapping(pages, 0); });
  size_t touched_bytes = 0;
  // Any other thread preempts this one at once. So it takes no mutex, and because a page fault locks the
  // mapping, it starts none while the cores are busy.
  std::jthread([&] {
    const sched_param parameters{};
    sched_setscheduler(0, scheduling_policy_, &parameters);
    for (; touched_bytes < kExtentBytes; touched_bytes += kSmallPageBytes) {
      if (touched_bytes % kHugePageBytes == 0 && !is_core_idle_()) return;
      *static_cast<volatile uint8_t*>(pages + touched_bytes) = 0;
    }
  }).join();
  return touched_bytes;
}

void PagePrefaulter::serve_requests(const std::stop_token& stop_token) {
  size_t total_bytes = 0;
  while (true) {
    const size_t resident_bytes = read_resident_bytes();
    std::unique_lock lock(mutex_);
    // `missing_bytes_` never rises again. The resident size drops when the allocator evicts cached pages for
    // a mapping that is not resident yet, and those pages must not be touched again.
    missing_bytes_ = std::min(missing_bytes_, requested_bytes_ - std::min(requested_bytes_, resident_bytes));
    is_running_ =
        missing_bytes_ >= kExtentBytes && Clock::now() < end_time_.load() && !stop_token.stop_requested();
    if (!is_running_) break;
    lock.unlock();
    size_t touched_bytes = 0;
    if (is_core_idle_()) catch_error([&] { touched_bytes = cache_fresh_pages(); });
    if (touched_bytes == 0) sleep_unless_stopped(kBusyPollInterval, stop_token);
    total_bytes += touched_bytes;
    lock.lock();
    missing_bytes_ -= std::min(missing_bytes_, touched_bytes);
  }
  if (total_bytes > 0) spdlog::info("pages_prefaulted bytes={}", total_bytes);
}

}  // namespace roundtrip
