// Threads for jobs that block on the disk or the network. A further thread starts only when no other is idle,
// so an idle node has few.
#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/error.h"

namespace roundtrip {

class BlockingPool {
 public:
  // Starts the first thread, or throws kUnavailable.
  explicit BlockingPool(unsigned thread_count_max);
  // Discards the jobs that have not started, and waits for the others.
  ~BlockingPool();

  // `job` must not throw. The caller bounds the number of queued jobs. If the operating system refuses a
  // further thread, the job waits for a running one.
  void submit_job(std::function<void()> job);
  // Whether every thread that the pool may have has been in its present job for longer than `timeout`.
  bool is_blocked(std::chrono::milliseconds timeout) const;

 private:
  std::optional<Error> try_start_thread();
  void serve_jobs();

  const unsigned thread_count_max_;
  mutable std::mutex mutex_;
  std::condition_variable job_queued_;
  std::deque<std::function<void()>> jobs_;
  size_t idle_thread_count_ = 0;
  size_t running_job_count_ = 0;
  std::chrono::steady_clock::time_point last_start_time_;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace roundtrip
