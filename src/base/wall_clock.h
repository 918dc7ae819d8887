#pragma once

#include <chrono>
#include <cstdint>

namespace roundtrip {

// Milliseconds since 1970 on the wall clock, which may jump. Timeouts use base/clock.h.
inline int64_t read_unix_time_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

}  // namespace roundtrip
