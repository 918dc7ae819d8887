#include "base/blocking_pool.h"

#include "base/catch_error.h"

namespace roundtrip {

BlockingPool::BlockingPool(unsigned thread_count_max) : thread_count_max_(thread_count_max) {
  if (const std::optional<Error> error = try_start_thread())
    throw Error(ErrorCode::kUnavailable, "cannot start a thread: {}", error->what());
}

std::optional<Error> BlockingPool::try_start_thread() {
  return catch_error([this] { threads_.emplace_back([this] { serve_jobs(); }); });
}

BlockingPool::~BlockingPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  job_queued_.notify_all();
}

void BlockingPool::submit_job(std::function<void()> job) {
  {
    const std::lock_guard lock(mutex_);
    if (is_stopping_) return;
    jobs_.push_back(std::move(job));
    if (jobs_.size() > idle_thread_count_ && threads_.size() < thread_count_max_) try_start_thread();
  }
  job_queued_.notify_one();
}

bool BlockingPool::is_blocked(std::chrono::milliseconds timeout) const {
  const std::lock_guard lock(mutex_);
  return running_job_count_ == thread_count_max_ &&
         std::chrono::steady_clock::now() > last_start_time_ + timeout;
}

void BlockingPool::serve_jobs() {
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_thread_count_;
    job_queued_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    --idle_thread_count_;
    if (is_stopping_) return;
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    ++running_job_count_;
    last_start_time_ = std::chrono::steady_clock::now();
    lock.unlock();
    job();
    job = nullptr;
    lock.lock();
    --running_job_count_;
  }
}

}  // namespace roundtrip
