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
  // Throws kUnavailable if the process's thread that starts the first threads of all pools cannot start.
  explicit BlockingPool(unsigned thread_count_max);
  // Discards the jobs that have not started, and waits for the others.
  ~BlockingPool();

  // `job` must not throw. The caller bounds the number of queued jobs. If the operating system refuses a
  // further thread, the job waits for a running one. If it refuses the first thread for 2 s, `on_refusal`
  // runs in place of `job`, on another thread, and must neither block nor use a BlockingPool. Without
  // `on_refusal`, the job waits until a thread starts.
  void submit_job(std::function<void()> job, std::function<void()> on_refusal = {});
  // Whether every thread that the pool may have has been in its present job for longer than `timeout`.
  bool is_blocked(std::chrono::milliseconds timeout) const;

 private:
  struct Job {
    std::function<void()> run;
    std::function<void()> on_refusal;
    std::chrono::steady_clock::time_point refusal_time;
  };

  // Returns whether the pool has a thread, or needs none.
  bool try_start_first_threads();
  std::optional<Error> try_start_thread();
  void serve_jobs();

  const unsigned thread_count_max_;
  mutable std::mutex mutex_;
  std::condition_variable job_queued_;
  std::deque<Job> jobs_;
  size_t idle_thread_count_ = 0;
  size_t running_job_count_ = 0;
  std::chrono::steady_clock::time_point last_start_time_;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace roundtrip
