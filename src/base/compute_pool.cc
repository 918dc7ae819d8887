#include "base/compute_pool.h"

#include <utility>

#include "base/wake_signal.h"

namespace roundtrip {
namespace {

thread_local ComputePool* held_pool = nullptr;

}  // namespace

ComputePool::ComputePool(unsigned slot_count) : slot_count_(slot_count), free_slot_count_(slot_count) {
  for (unsigned i = 0; i < slot_count; ++i) threads_.emplace_back([this] { serve_jobs(); });
}

ComputePool::~ComputePool() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  job_runnable_.notify_all();
  threads_.clear();
}

void ComputePool::submit_job(std::function<void()> job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  has_jobs_.store(true, std::memory_order_relaxed);
  const bool has_free_slot = free_slot_count_ > 0;
  lock.unlock();
  if (has_free_slot) job_runnable_.notify_one();
}

void ComputePool::run_pending_jobs() {
  if (held_pool == nullptr || !held_pool->has_jobs_.load(std::memory_order_relaxed)) return;
  std::unique_lock lock(held_pool->mutex_);
  held_pool->drain_jobs(lock);
}

void ComputePool::drain_jobs(std::unique_lock<std::mutex>& lock) {
  while (!jobs_.empty() && !is_stopping_) {
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    has_jobs_.store(!jobs_.empty(), std::memory_order_relaxed);
    lock.unlock();
    job();
    job = nullptr;
    lock.lock();
  }
}

void ComputePool::serve_jobs() {
  std::unique_lock lock(mutex_);
  while (true) {
    job_runnable_.wait(lock, [this] { return is_stopping_ || (!jobs_.empty() && free_slot_count_ > 0); });
    if (is_stopping_) return;
    change_free_slots(-1);
    drain_jobs(lock);
    change_free_slots(1);
    slot_released_.notify_one();
  }
}

void ComputePool::change_free_slots(int change) {
  const double now = get_monotonic_seconds();
  busy_slot_seconds_ += (slot_count_ - free_slot_count_) * (now - std::exchange(change_time_, now));
  free_slot_count_ += change;
}

double ComputePool::get_busy_slot_seconds() {
  const std::scoped_lock lock(mutex_);
  change_free_slots(0);
  return busy_slot_seconds_;
}

void ComputePool::acquire_slot() {
  std::unique_lock lock(mutex_);
  slot_released_.wait(lock, [this] { return free_slot_count_ > 0; });
  change_free_slots(-1);
  held_pool = this;
}

void ComputePool::release_slot() {
  std::unique_lock lock(mutex_);
  drain_jobs(lock);
  change_free_slots(1);
  held_pool = nullptr;
  slot_released_.notify_one();
}

ComputePool::Slot::Slot(ComputePool& pool) { pool.acquire_slot(); }
ComputePool::Slot::~Slot() { held_pool->release_slot(); }

ComputePool::BlockingScope::BlockingScope() : pool_(held_pool) {
  if (pool_ != nullptr) pool_->release_slot();
}
ComputePool::BlockingScope::~BlockingScope() {
  if (pool_ != nullptr) pool_->acquire_slot();
}

}  // namespace roundtrip
