#pragma once

#include <chrono>
#include <stop_token>

namespace roundtrip {

// Sleeps for `duration` on the monotonic clock. Returns false, at once, if a stop is requested.
//
// Unlike a timed wait on a condition variable, which the pinned libstdc++ converts to a wall-clock deadline,
// it does not last longer when the wall clock is set back.
bool sleep_unless_stopped(std::chrono::nanoseconds duration, const std::stop_token& stop_token);

}  // namespace roundtrip
