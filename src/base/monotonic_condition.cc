#include "base/monotonic_condition.h"

#include <algorithm>
#include <cerrno>
#include <ctime>

namespace roundtrip {

MonotonicCondition::MonotonicCondition() {
  pthread_condattr_t attributes;
  pthread_condattr_init(&attributes);
  pthread_condattr_setclock(&attributes, CLOCK_MONOTONIC);
  pthread_cond_init(&condition_, &attributes);
  pthread_condattr_destroy(&attributes);
}

timespec MonotonicCondition::get_deadline(std::chrono::duration<double> timeout) {
  // Keeps the sum from overflowing.
  constexpr std::chrono::duration<double> kTimeoutMax = std::chrono::days(365);
  const auto time = std::chrono::steady_clock::now().time_since_epoch() +
                    ceil<std::chrono::nanoseconds>(std::clamp(timeout, {}, kTimeoutMax));
  const auto seconds = floor<std::chrono::seconds>(time);
  return {.tv_sec = seconds.count(), .tv_nsec = (time - seconds).count()};
}

bool MonotonicCondition::wait_until(Lock& lock, const timespec& deadline) {
  return pthread_cond_timedwait(&condition_, lock.mutex()->native_handle(), &deadline) != ETIMEDOUT;
}

}  // namespace roundtrip
