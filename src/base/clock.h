#pragma once

#include <chrono>

namespace roundtrip {

// Seconds on the monotonic clock.
inline double get_monotonic_seconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

}  // namespace roundtrip
