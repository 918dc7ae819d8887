// Threads for reads of copies, of which a file that hangs cannot take all. Any read may start while fewer
// than `shared_thread_count` run. Beyond that, each blob gets one thread, so its reads wait only for each
// other. Thread-safe.
#pragma once

#include <chrono>
#include <functional>
#include <list>
#include <mutex>
#include <string>

#include "base/blocking_pool.h"

namespace roundtrip {

struct ReadPoolOptions {
  unsigned shared_thread_count;
  unsigned thread_count_max;
  // A read that has run for this long no longer delays those of its blob, whose file may be readable again.
  std::chrono::milliseconds hang_timeout;
};

class ReadPool {
 public:
  explicit ReadPool(const ReadPoolOptions& options) : options_(options), pool_(options.thread_count_max) {}
  // Discards the reads that have not started, and waits for the others.
  ~ReadPool();

  // `job` must not throw.
  void submit_read(std::string blob_id, std::function<void()> job);
  // See BlockingPool::is_blocked.
  bool is_blocked(std::chrono::milliseconds timeout) const;

 private:
  using Clock = std::chrono::steady_clock;

  struct Read {
    std::string blob_id;
    std::function<void()> job;
    Clock::time_point start_time{};
  };
  using Reads = std::list<Read>;

  void run_reads(Reads::iterator read);
  // These require `mutex_`.
  bool can_start(const Read& read, Clock::time_point now) const;
  void mark_running(Reads::iterator read);

  const ReadPoolOptions options_;
  mutable std::mutex mutex_;
  Reads queued_reads_;
  Reads running_reads_;  // by start time
  BlockingPool pool_;
};

}  // namespace roundtrip
