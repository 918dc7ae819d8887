#include "base/blocking_pool.h"

#include <algorithm>
#include <map>

#include "base/catch_error.h"

namespace roundtrip {
namespace {

constexpr std::chrono::milliseconds kRetryInterval{10};
constexpr std::chrono::seconds kFirstThreadTimeout{2};

// Starts the first threads of each pool, which therefore do not inherit the core or the scheduling class of a
// submitter, and retries if the operating system refuses. This one thread replaces an idle one in each of a
// node's pools, so that 1,000 local nodes fit the usual limit of 32,768 thread IDs.
class ThreadStarter {
 public:
  // The instance is never destroyed, because a static pool may outlive any other static object.
  static ThreadStarter& get_instance() {
    static auto* const instance = new ThreadStarter;
    return *instance;
  }

  // Calls `try_start` until it returns true, or the pool is removed.
  void add_pool(const BlockingPool* pool, std::function<bool()> try_start) {
    const std::lock_guard lock(mutex_);
    starters_[pool] = std::move(try_start);
    pool_added_.notify_one();
  }
  void remove_pool(const BlockingPool* pool) {
    const std::lock_guard lock(mutex_);
    starters_.erase(pool);
  }

 private:
  ThreadStarter() { std::thread(&ThreadStarter::run_starters, this).detach(); }

  [[noreturn]] void run_starters() {
    while (true) {
      std::unique_lock lock(mutex_);
      pool_added_.wait(lock, [this] { return !starters_.empty(); });
      std::erase_if(starters_, [](const auto& entry) { return entry.second(); });
      if (starters_.empty()) continue;
      lock.unlock();
      std::this_thread::sleep_for(kRetryInterval);
    }
  }

  std::mutex mutex_;
  std::condition_variable pool_added_;
  std::map<const BlockingPool*, std::function<bool()>> starters_;
};

}  // namespace

BlockingPool::BlockingPool(unsigned thread_count_max) : thread_count_max_(thread_count_max) {
  if (const std::optional<Error> error = catch_error([] { ThreadStarter::get_instance(); }))
    throw Error(ErrorCode::kUnavailable, "cannot start a thread: {}", error->what());
}

std::optional<Error> BlockingPool::try_start_thread() {
  return catch_error([this] { threads_.emplace_back([this] { serve_jobs(); }); });
}

BlockingPool::~BlockingPool() {
  ThreadStarter::get_instance().remove_pool(this);
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  job_queued_.notify_all();
}

void BlockingPool::submit_job(std::function<void()> job, std::function<void()> on_refusal) {
  std::unique_lock lock(mutex_);
  if (is_stopping_) return;
  // Without a thread, the queue has been non-empty since the first job, so the timeout counts from that.
  const auto refusal_time =
      jobs_.empty() ? std::chrono::steady_clock::now() + kFirstThreadTimeout : jobs_.front().refusal_time;
  jobs_.push_back({std::move(job), std::move(on_refusal), refusal_time});
  const bool has_thread = !threads_.empty();
  if (has_thread && jobs_.size() > idle_thread_count_ && threads_.size() < thread_count_max_)
    try_start_thread();
  lock.unlock();
  if (has_thread) return job_queued_.notify_one();
  ThreadStarter::get_instance().add_pool(this, [this] { return try_start_first_threads(); });
}

bool BlockingPool::try_start_first_threads() {
  std::unique_lock lock(mutex_);
  while (true) {
    while (threads_.size() < std::min<size_t>(jobs_.size(), thread_count_max_) && !try_start_thread()) {
    }
    if (!threads_.empty()) return true;
    const auto job =
        std::ranges::find_if(jobs_, [](const Job& queued) { return queued.on_refusal != nullptr; });
    if (job == jobs_.end() || std::chrono::steady_clock::now() < job->refusal_time) return jobs_.empty();
    Job refused_job = std::move(*job);
    if (jobs_.size() > 1) {
      jobs_.erase(job);
    } else {
      // A no-op job keeps the retries going, and passes `refusal_time` on to later jobs.
      *job = {[] {}, nullptr, refused_job.refusal_time};
    }
    lock.unlock();
    refused_job.on_refusal();
    refused_job = {};
    lock.lock();
  }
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
    std::function<void()> job = std::move(jobs_.front().run);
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
