// Limits a node to `--threads` computing threads while letting more threads exist, so that one can compute
// while another waits for the network or the disk. A thread computes only while it holds a slot.
//
// Short jobs, such as answering a peer's query, go ahead of long-running work: a slot holder runs them in
// run_pending_jobs, and the pool's own threads run them while a slot is free. Many peers wait for these jobs,
// so there is one exception to the limit: while no holder calls run_pending_jobs, as during a long sort, one
// of the pool's threads runs the overdue jobs without a slot.
#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/event_poller.h"

namespace roundtrip {

class ComputePool {
 public:
  static constexpr double kJobDelaySecondsDefault = 0.001;

  // A job is overdue if it has been queued for `job_delay_seconds_max` when another is submitted.
  explicit ComputePool(unsigned slot_count, double job_delay_seconds_max = kJobDelaySecondsDefault);
  // Discards the jobs that have not started.
  ~ComputePool();

  // While no slot is idle, run_pending_jobs then also polls `poller`, whose handlers must therefore need no
  // mutex that is locked around that call. For a pool with a slot per core. Call it before the first use.
  void set_event_poller(EventPoller* poller) { poller_ = poller; }

  // `job` must neither block nor throw. `cost` is proportional to its expected run time, in any unit.
  void submit_job(std::function<void()> job, size_t cost);

  // Runs the queued jobs of the pool whose slot the calling thread holds, if any, and lends the slot to a
  // preempting thread. Inside a job, it runs only jobs of a much lower cost. Long-running work calls it about
  // once a millisecond or more often; it costs a few nanoseconds when nothing is due.
  static void run_pending_jobs();

  // The time for which slots have been held, summed over the slots.
  double get_busy_slot_seconds();
  // The part of that time in which the holders ran jobs.
  double get_job_seconds();

  enum class Priority : uint8_t {
    // The thread gets a slot only while no other kind waits for one, and gives it up in run_pending_jobs.
    kBackground,
    kNormal,
    // The thread always resumes as with Resumption::kPreempting, and passes its slot to a waiting thread
    // after
    // each time slice. For a thread whose short steps many peers wait for, and whose long ones would delay
    // those
    // of other such threads.
    kTimeShared,
    // While there are as many urgent threads as slots, no other one preempts.
    kUrgent,
  };

  // Holds a slot for the calling thread.
  class Slot {
   public:
    explicit Slot(ComputePool& pool, Priority priority = Priority::kNormal);
    Slot(const Slot&) = delete;
    ~Slot();
  };

  // Adds a slot to the pool, in place of one whose holder is blocked without a BlockingScope.
  class ExtraSlot {
   public:
    explicit ExtraSlot(ComputePool& pool);
    ExtraSlot(const ExtraSlot&) = delete;
    // Waits for a free slot.
    ~ExtraSlot();

   private:
    ComputePool& pool_;
  };

  // How a thread gets a slot when none is free.
  enum class Resumption : uint8_t {
    kQueued,
    // It takes the slot of the next holder that calls run_pending_jobs, and so must need no mutex that is
    // locked around such a call. For a thread that will probably block again soon.
    kPreempting,
  };

  // Releases the calling thread's slot, if it holds one, until the end of the scope. Wrap every wait for
  // the network or for fsync in one, and lock no mutex before constructing it.
  class BlockingScope {
   public:
    explicit BlockingScope(Resumption resumption = Resumption::kQueued);
    BlockingScope(const BlockingScope&) = delete;
    ~BlockingScope();

   private:
    ComputePool* pool_;
    Resumption resumption_;
  };

 private:
  struct Job {
    std::function<void()> function;
    double submit_time;
  };
  static constexpr size_t kCostClassCount = 32;
  using Lock = std::unique_lock<std::mutex>;

  void stop_threads();
  void serve_jobs();
  void acquire_slot(Resumption resumption);
  void release_slot();
  void poll_events();
  void handle_pending_work();

  // The rest requires `mutex_`.
  void adjust_free_slot_count(int change);
  // With `is_yielding`, one free slot is reserved for another thread until any thread has taken a slot.
  void wait_for_slot(Lock& lock, Resumption resumption, bool is_yielding = false);
  // Returns the condition to notify, which is cheaper after unlocking.
  std::condition_variable& increment_free_slots();
  void update_pending_cost();
  // The cost class of the oldest job among the classes in `class_mask`, which all have one.
  size_t find_oldest_class(uint32_t class_mask) const;
  // Returns false if no queued job is below the calling thread's cost limit.
  bool run_next_job(Lock& lock);

  unsigned slot_count_;
  const double job_delay_seconds_max_;
  std::mutex mutex_;
  std::condition_variable slot_released_;
  std::condition_variable slot_yielded_;  // for preempting threads
  std::condition_variable slot_idle_;     // for background threads
  std::condition_variable job_runnable_;
  // By cost class, which is the bit width of the cost, so that no operation scans the jobs.
  std::array<std::deque<Job>, kCostClassCount> jobs_;
  uint32_t queued_class_mask_ = 0;
  // The lowest cost class in `jobs_`, or a higher value that tells of a preempting thread or of nothing.
  std::atomic<size_t> pending_cost_;
  unsigned free_slot_count_;
  unsigned preempting_count_ = 0;
  unsigned waiting_count_ = 0;  // including the preempting threads, but no background thread
  unsigned background_waiting_count_ = 0;
  uint64_t acquisition_count_ = 0;
  EventPoller* poller_ = nullptr;
  std::atomic<bool> is_polling_ = false;
  std::atomic<unsigned> urgent_thread_count_ = 0;
  unsigned running_job_count_ = 0;
  bool are_jobs_overdue_ = false;  // until a slot holder looks at `jobs_` again
  double change_time_ = 0;
  double busy_slot_seconds_ = 0;
  double job_seconds_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace roundtrip
