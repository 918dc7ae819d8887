#include "base/sleep.h"

#include "base/wake_signal.h"

namespace roundtrip {

bool sleep_unless_stopped(std::chrono::nanoseconds duration, const std::stop_token& stop_token) {
  const auto deadline = std::chrono::steady_clock::now() + duration;
  WakeSignal signal;
  const std::stop_callback on_stop(stop_token, [&signal] { signal.notify_waiter(); });
  while (!stop_token.stop_requested() && duration.count() > 0) {
    signal.wait_for_notification(duration);
    duration = deadline - std::chrono::steady_clock::now();
  }
  return !stop_token.stop_requested();
}

}  // namespace roundtrip
