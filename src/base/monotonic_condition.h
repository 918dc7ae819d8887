// A condition variable whose timeouts run on the monotonic clock. In the pinned libstdc++, a timed wait on
// std::condition_variable lasts longer by as much as the wall clock is set back meanwhile.
#pragma once

#include <pthread.h>

#include <chrono>
#include <mutex>

namespace roundtrip {

class MonotonicCondition {
 public:
  using Lock = std::unique_lock<std::mutex>;

  MonotonicCondition();
  MonotonicCondition(const MonotonicCondition&) = delete;
  ~MonotonicCondition() { pthread_cond_destroy(&condition_); }

  void notify_one() { pthread_cond_signal(&condition_); }
  void notify_all() { pthread_cond_broadcast(&condition_); }

  void wait(Lock& lock, const auto& is_ready) {
    while (!is_ready()) pthread_cond_wait(&condition_, lock.mutex()->native_handle());
  }
  // May return early.
  void wait_for(Lock& lock, std::chrono::duration<double> timeout) {
    wait_until(lock, get_deadline(timeout));
  }
  // Returns `is_ready()`.
  bool wait_for(Lock& lock, std::chrono::duration<double> timeout, const auto& is_ready) {
    const timespec deadline = get_deadline(timeout);
    while (!is_ready()) {
      if (!wait_until(lock, deadline)) return is_ready();
    }
    return true;
  }

 private:
  static timespec get_deadline(std::chrono::duration<double> timeout);
  // Returns false once `deadline` has passed.
  bool wait_until(Lock& lock, const timespec& deadline);

  pthread_cond_t condition_{};
};

}  // namespace roundtrip
