#include "base/monotonic_condition.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>

namespace {

thread_local time_t wall_clock_offset_seconds = 0;

}  // namespace

// A deadline from a wall clock that is ahead of the kernel's is like one after which the clock is set back.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" __attribute__((no_sanitize("address", "thread"))) int clock_gettime(clockid_t clock,
                                                                               timespec* time) noexcept {
  const long result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += wall_clock_offset_seconds;
  return static_cast<int>(result);
}

namespace roundtrip {
namespace {

using namespace std::chrono_literals;

TEST(MonotonicConditionTest, TimesOutAlthoughTheWallClockIsSetBack) {
  std::mutex mutex;
  MonotonicCondition condition;
  std::unique_lock lock(mutex);
  const auto start_time = std::chrono::steady_clock::now();
  const auto wall_time = std::chrono::system_clock::now();
  wall_clock_offset_seconds = 86400;
  EXPECT_GT(std::chrono::system_clock::now(), wall_time + 1h);
  EXPECT_FALSE(condition.wait_for(lock, 20ms, [] { return false; }));
  wall_clock_offset_seconds = 0;
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 20ms);
}

TEST(MonotonicConditionTest, ANotificationEndsAWait) {
  std::mutex mutex;
  MonotonicCondition condition;
  bool is_ready = false;
  std::unique_lock lock(mutex);
  const std::jthread thread([&] {
    const std::lock_guard thread_lock(mutex);
    is_ready = true;
    condition.notify_one();
  });
  EXPECT_TRUE(condition.wait_for(lock, std::chrono::milliseconds::max(), [&] { return is_ready; }));
}

}  // namespace
}  // namespace roundtrip
