#include "base/wake_signal.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace roundtrip {

void WakeSignal::notify_waiter() {
  if (is_set_.exchange(1) == 0) syscall(SYS_futex, &is_set_, FUTEX_WAKE_PRIVATE, 1);
}

void WakeSignal::wait_for_notification(std::chrono::duration<double> timeout) {
  const int64_t nanoseconds = std::chrono::duration_cast<std::chrono::nanoseconds>(timeout).count();
  if (nanoseconds > 0 && is_set_ == 0) {
    const timespec relative{nanoseconds / std::nano::den, nanoseconds % std::nano::den};
    syscall(SYS_futex, &is_set_, FUTEX_WAIT_PRIVATE, 0, &relative);
  }
  is_set_.exchange(0);
}

}  // namespace roundtrip
