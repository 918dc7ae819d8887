// Limits a node to `--threads` computing threads while letting more threads exist, so that one can compute
// while another waits for the network or the disk. A thread computes only while it holds a slot.
//
// Short jobs, such as answering a peer's query, go ahead of long-running work: a slot holder runs them in
// run_pending_jobs, and the pool's own threads run them while a slot is free.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace roundtrip {

class ComputePool {
 public:
  explicit ComputePool(unsigned slot_count);
  // Discards the jobs that have not started.
  ~ComputePool();

  // `job` must neither block nor throw.
  void submit_job(std::function<void()> job);

  // Runs the queued jobs of the pool whose slot the calling thread holds, if any. Long-running work calls
  // it about once a millisecond or more often; it costs one atomic load when no job is queued.
  static void run_pending_jobs();

  // The time for which slots have been held, summed over the slots.
  double get_busy_slot_seconds();

  // Holds a slot for the calling thread.
  class Slot {
   public:
    explicit Slot(ComputePool& pool);
    Slot(const Slot&) = delete;
    ~Slot();
  };

  // Releases the calling thread's slot, if it holds one, until the end of the scope. Wrap every wait for
  // the network or for fsync in one, and lock no mutex before constructing it.
  class BlockingScope {
   public:
    BlockingScope();
    BlockingScope(const BlockingScope&) = delete;
    ~BlockingScope();

   private:
    ComputePool* pool_;
  };

 private:
  // Requires `mutex_`.
  void change_free_slots(int change);
  void acquire_slot();
  void release_slot();
  void serve_jobs();
  void drain_jobs(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::condition_variable slot_released_;
  std::condition_variable job_runnable_;
  std::deque<std::function<void()>> jobs_;
  std::atomic<bool> has_jobs_ = false;
  const unsigned slot_count_;
  unsigned free_slot_count_;
  double change_time_ = 0;
  double busy_slot_seconds_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace roundtrip
