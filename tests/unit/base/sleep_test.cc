#include "base/sleep.h"

#include <gtest/gtest.h>

#include <thread>

namespace roundtrip {
namespace {

TEST(SleepTest, LastsForTheDurationWithoutAStopRequest) {
  const auto start_time = std::chrono::steady_clock::now();
  EXPECT_TRUE(sleep_unless_stopped(std::chrono::milliseconds(20), {}));
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, std::chrono::milliseconds(20));
}

TEST(SleepTest, EndsAtAStopRequest) {
  const std::jthread sleeper([](const std::stop_token& stop_token) {
    EXPECT_FALSE(sleep_unless_stopped(std::chrono::hours(1), stop_token));
    EXPECT_FALSE(sleep_unless_stopped({}, stop_token));
  });
  std::this_thread::sleep_for(std::chrono::milliseconds(10));
}

}  // namespace
}  // namespace roundtrip
