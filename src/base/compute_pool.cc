#include "base/compute_pool.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/catch_error.h"
#include "base/clock.h"

namespace roundtrip {
namespace {

// The values of `pending_cost_` that are no cost class.
constexpr size_t kNothingPending = SIZE_MAX;
constexpr size_t kWaiterPending = SIZE_MAX - 1;  // concerns only background and time-shared threads
constexpr size_t kPreemptionPending = SIZE_MAX - 2;
// A job is interrupted only by jobs that are more than this many classes cheaper, which also bounds the
// nesting.
constexpr size_t kNestedClassGap = 1;
constexpr double kTimeSliceSeconds = 0.02;

thread_local ComputePool* held_pool = nullptr;
thread_local ComputePool::Priority thread_priority = ComputePool::Priority::kNormal;
// The calling thread attends to pending work below this cost class.
thread_local size_t cost_limit = kWaiterPending;
thread_local double time_slice_end = 0;

bool is_inside_job() { return cost_limit < kPreemptionPending; }

}  // namespace

ComputePool::ComputePool(unsigned slot_count, double job_delay_seconds_max)
    : slot_count_(slot_count),
      job_delay_seconds_max_(job_delay_seconds_max),
      pending_cost_(kNothingPending),
      free_slot_count_(slot_count) {
  const std::optional<Error> error = catch_error([&] {
    for (unsigned i = 0; i < slot_count; ++i) threads_.emplace_back([this] { serve_jobs(); });
  });
  if (!error) return;
  stop_threads();
  throw Error(ErrorCode::kUnavailable, "cannot start {} threads: {}", slot_count, error->what());
}

ComputePool::~ComputePool() { stop_threads(); }

void ComputePool::stop_threads() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  job_runnable_.notify_all();
  threads_.clear();
}

void ComputePool::submit_job(std::function<void()> job, size_t cost) {
  const double now = get_monotonic_seconds();
  Lock lock(mutex_);
  are_jobs_overdue_ |=
      running_job_count_ == 0 && queued_class_mask_ != 0 &&
      now >= jobs_[find_oldest_class(queued_class_mask_)].front().submit_time + job_delay_seconds_max_;
  const size_t cost_class = std::min<size_t>(std::bit_width(cost), kCostClassCount - 1);
  jobs_[cost_class].push_back({std::move(job), now});
  queued_class_mask_ |= 1U << cost_class;
  update_pending_cost();
  const bool needs_thread = free_slot_count_ > 0 || are_jobs_overdue_;
  lock.unlock();
  if (needs_thread) job_runnable_.notify_one();
}

void ComputePool::run_pending_jobs() {
  if (held_pool == nullptr) return;
  if (held_pool->is_polling_.load(std::memory_order_relaxed)) held_pool->poll_events();
  if (held_pool->pending_cost_.load(std::memory_order_relaxed) < cost_limit) held_pool->handle_pending_work();
}

void ComputePool::poll_events() {
  // A handler must behave as on the poller's own thread, which has no slot to lend or release.
  held_pool = nullptr;
  poller_->poll_events();
  held_pool = this;
}

void ComputePool::handle_pending_work() {
  const bool yields_to_waiters =
      thread_priority == Priority::kBackground ||
      (thread_priority == Priority::kTimeShared && get_monotonic_seconds() >= time_slice_end);
  if (!yields_to_waiters && pending_cost_.load(std::memory_order_relaxed) >= kWaiterPending) return;
  Lock lock(mutex_);
  if (!is_inside_job()) are_jobs_overdue_ = false;
  while (run_next_job(lock)) {
  }
  const unsigned contender_count = yields_to_waiters ? waiting_count_ : preempting_count_;
  if (is_inside_job() || contender_count <= free_slot_count_) return;
  increment_free_slots().notify_one();
  wait_for_slot(lock, Resumption::kQueued, /*is_yielding=*/true);
}

void ComputePool::update_pending_cost() {
  size_t cost = waiting_count_ > free_slot_count_ ? kWaiterPending : kNothingPending;
  if (preempting_count_ > free_slot_count_) cost = kPreemptionPending;
  if (queued_class_mask_ != 0) cost = std::countr_zero(queued_class_mask_);
  // Every slot holder polls this cache line.
  if (pending_cost_.load(std::memory_order_relaxed) != cost) pending_cost_ = cost;
}

size_t ComputePool::find_oldest_class(uint32_t class_mask) const {
  size_t oldest = std::countr_zero(class_mask);
  while ((class_mask &= class_mask - 1) != 0) {
    const size_t other = std::countr_zero(class_mask);
    if (jobs_[other].front().submit_time < jobs_[oldest].front().submit_time) oldest = other;
  }
  return oldest;
}

bool ComputePool::run_next_job(Lock& lock) {
  const uint32_t class_mask =
      queued_class_mask_ & ((uint64_t{1} << std::min(cost_limit, kCostClassCount)) - 1);
  if (class_mask == 0 || is_stopping_) return false;
  const size_t cost_class = find_oldest_class(class_mask);
  std::function<void()> function = std::move(jobs_[cost_class].front().function);
  const bool is_nested = is_inside_job();
  const size_t outer_cost_limit =
      std::exchange(cost_limit, cost_class - std::min(cost_class, kNestedClassGap));
  jobs_[cost_class].pop_front();
  if (jobs_[cost_class].empty()) queued_class_mask_ &= ~(1U << cost_class);
  update_pending_cost();
  ++running_job_count_;
  lock.unlock();
  const double start_time = get_monotonic_seconds();
  function();
  function = nullptr;
  const double seconds = get_monotonic_seconds() - start_time;
  lock.lock();
  if (!is_nested) job_seconds_ += seconds;
  --running_job_count_;
  cost_limit = outer_cost_limit;
  return true;
}

void ComputePool::serve_jobs() {
  held_pool = this;
  Lock lock(mutex_);
  while (true) {
    job_runnable_.wait(lock, [this] {
      return is_stopping_ || (queued_class_mask_ != 0 &&
                              (free_slot_count_ > 0 || (are_jobs_overdue_ && running_job_count_ == 0)));
    });
    if (is_stopping_) return;
    if (free_slot_count_ == 0) {
      run_next_job(lock);
      continue;
    }
    adjust_free_slot_count(-1);
    are_jobs_overdue_ = false;
    while (run_next_job(lock)) {
    }
    increment_free_slots().notify_one();
  }
}

void ComputePool::adjust_free_slot_count(int change) {
  const double now = get_monotonic_seconds();
  busy_slot_seconds_ += (slot_count_ - free_slot_count_) * (now - std::exchange(change_time_, now));
  free_slot_count_ += change;
  acquisition_count_ += change < 0;
  // A thread that has yielded may take the last free slot only after another acquisition, such as this one.
  if (change < 0 && std::min(free_slot_count_, waiting_count_) > preempting_count_)
    slot_released_.notify_all();
  update_pending_cost();
  const bool is_saturated = free_slot_count_ <= waiting_count_ + background_waiting_count_;
  if (poller_ != nullptr && is_polling_.exchange(is_saturated) && !is_saturated) poller_->end_polling();
}

double ComputePool::get_busy_slot_seconds() {
  const std::scoped_lock lock(mutex_);
  adjust_free_slot_count(0);
  return busy_slot_seconds_;
}

double ComputePool::get_job_seconds() {
  const std::scoped_lock lock(mutex_);
  return job_seconds_;
}

// Free slots are reserved for the preempting threads first, and for the background threads last.
void ComputePool::wait_for_slot(Lock& lock, Resumption resumption, bool is_yielding) {
  if (thread_priority == Priority::kBackground) {
    ++background_waiting_count_;
    slot_idle_.wait(lock, [this] { return free_slot_count_ > waiting_count_; });
    --background_waiting_count_;
    return adjust_free_slot_count(-1);
  }
  ++waiting_count_;
  if (resumption == Resumption::kPreempting &&
      (thread_priority == Priority::kUrgent || urgent_thread_count_ < slot_count_)) {
    ++preempting_count_;
    update_pending_cost();
    slot_yielded_.wait(lock, [this] { return free_slot_count_ > 0; });
    --preempting_count_;
  } else {
    update_pending_cost();
    slot_released_.wait(lock, [&, first_count = acquisition_count_] {
      return free_slot_count_ >
             preempting_count_ + (is_yielding && acquisition_count_ == first_count ? 1 : 0);
    });
  }
  --waiting_count_;
  if (thread_priority == Priority::kTimeShared) time_slice_end = get_monotonic_seconds() + kTimeSliceSeconds;
  adjust_free_slot_count(-1);
}

std::condition_variable& ComputePool::increment_free_slots() {
  adjust_free_slot_count(1);
  if (free_slot_count_ <= preempting_count_) return slot_yielded_;
  return free_slot_count_ <= waiting_count_ ? slot_released_ : slot_idle_;
}

void ComputePool::acquire_slot(Resumption resumption) {
  Lock lock(mutex_);
  wait_for_slot(lock, thread_priority == Priority::kTimeShared ? Resumption::kPreempting : resumption);
  held_pool = this;
}

void ComputePool::release_slot() {
  Lock lock(mutex_);
  are_jobs_overdue_ = false;
  while (run_next_job(lock)) {
  }
  held_pool = nullptr;
  std::condition_variable& condition = increment_free_slots();
  lock.unlock();
  condition.notify_one();
}

ComputePool::ExtraSlot::ExtraSlot(ComputePool& pool) : pool_(pool) {
  const std::scoped_lock lock(pool.mutex_);
  pool.increment_free_slots().notify_one();
  ++pool.slot_count_;
}

ComputePool::ExtraSlot::~ExtraSlot() {
  Lock lock(pool_.mutex_);
  pool_.wait_for_slot(lock, Resumption::kQueued);
  --pool_.slot_count_;
}

ComputePool::Slot::Slot(ComputePool& pool, Priority priority) {
  thread_priority = priority;
  if (priority == Priority::kBackground || priority == Priority::kTimeShared) cost_limit = kNothingPending;
  pool.urgent_thread_count_ += priority == Priority::kUrgent;
  pool.acquire_slot(Resumption::kQueued);
}

ComputePool::Slot::~Slot() {
  held_pool->urgent_thread_count_ -= std::exchange(thread_priority, Priority::kNormal) == Priority::kUrgent;
  cost_limit = kWaiterPending;
  held_pool->release_slot();
}

ComputePool::BlockingScope::BlockingScope(Resumption resumption) : pool_(held_pool), resumption_(resumption) {
  if (pool_ != nullptr) pool_->release_slot();
}
ComputePool::BlockingScope::~BlockingScope() {
  if (pool_ != nullptr) pool_->acquire_slot(resumption_);
}

}  // namespace roundtrip
