#include "storage/trailer_scan.h"

#include <memory>
#include <utility>

#include "base/monotonic_condition.h"

namespace roundtrip {
namespace {

constexpr std::chrono::milliseconds kPollInterval{100};

struct Scan {
  void read_trailers() {
    std::unique_lock lock(mutex);
    while (started_count < trailers.size()) {
      const size_t index = started_count++;
      lock.unlock();
      ScannedTrailer trailer;
      try {
        const BlobRef blob = read_trailer(index);
        trailer = {blob.size(), blob.checksum()};
      } catch (...) {
        trailer.error = std::current_exception();
      }
      lock.lock();
      if (trailers.empty()) return;
      trailers[index] = std::move(trailer);
      if (++ended_count == trailers.size()) completed.notify_one();
    }
  }

  std::function<BlobRef(size_t)> read_trailer;
  std::mutex mutex;
  MonotonicCondition completed;
  std::vector<ScannedTrailer> trailers;  // empty after the timeout
  size_t started_count = 0;
  size_t ended_count = 0;
};

}  // namespace

std::vector<ScannedTrailer> scan_trailers(BlockingPool& pool, size_t file_count,
                                          std::function<BlobRef(size_t file_index)> read_trailer,
                                          std::chrono::milliseconds timeout) {
  const auto scan = std::make_shared<Scan>();
  scan->read_trailer = std::move(read_trailer);
  const Error timeout_error(ErrorCode::kUnavailable, "the read of the file's trailer timed out after {} ms",
                            timeout.count());
  scan->trailers.assign(file_count, {.error = std::make_exception_ptr(timeout_error)});
  const auto add_thread = [&] { pool.submit_job([scan] { scan->read_trailers(); }); };
  add_thread();
  std::unique_lock lock(scan->mutex);
  // Intervals are counted, so that a pause of the process is no timeout.
  for (std::chrono::milliseconds idle_time{0}; idle_time < timeout;) {
    const size_t event_count = scan->started_count + scan->ended_count;
    if (scan->completed.wait_for(lock, kPollInterval, [&] { return scan->ended_count == file_count; })) break;
    if (scan->started_count + scan->ended_count > event_count) {
      idle_time = {};
    } else {
      idle_time += kPollInterval;
      if (scan->started_count < file_count) add_thread();
    }
  }
  return std::exchange(scan->trailers, {});
}

}  // namespace roundtrip
