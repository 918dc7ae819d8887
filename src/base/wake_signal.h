// Wakes one waiting thread. Its timeout runs on the monotonic clock, whereas that of a condition variable is
// a wall-clock deadline in the pinned libstdc++.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>

namespace roundtrip {

class WakeSignal {
 public:
  void notify_waiter();
  // Returns after `timeout`, or once notify_waiter has been called since the last return; rarely also
  // earlier.
  void wait_for_notification(std::chrono::duration<double> timeout);

 private:
  std::atomic<uint32_t> is_set_ = 0;
};

}  // namespace roundtrip
