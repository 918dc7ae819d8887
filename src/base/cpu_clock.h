#pragma once

#include <ctime>
#include <ratio>

namespace roundtrip {

inline double read_clock_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / std::nano::den;
}

inline double measure_thread_cpu_seconds() { return read_clock_seconds(CLOCK_THREAD_CPUTIME_ID); }

}  // namespace roundtrip
