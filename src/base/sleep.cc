#include "base/sleep.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <ctime>

namespace roundtrip {

bool sleep_unless_stopped(std::chrono::nanoseconds duration, const std::stop_token& stop_token) {
  const auto deadline = std::chrono::steady_clock::now() + duration;
  std::atomic<uint32_t> is_stopped = 0;
  const std::stop_callback on_stop(stop_token, [&is_stopped] {
    is_stopped = 1;
    syscall(SYS_futex, &is_stopped, FUTEX_WAKE_PRIVATE, 1);
  });
  while (is_stopped == 0 && duration.count() > 0) {
    const timespec timeout{duration / std::chrono::seconds(1), (duration % std::chrono::seconds(1)).count()};
    syscall(SYS_futex, &is_stopped, FUTEX_WAIT_PRIVATE, 0, &timeout);
    duration = deadline - std::chrono::steady_clock::now();
  }
  return is_stopped == 0;
}

}  // namespace roundtrip
