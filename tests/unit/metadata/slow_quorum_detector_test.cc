#include "metadata/slow_quorum_detector.h"

#include <gtest/gtest.h>

namespace roundtrip {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class SlowQuorumDetectorTest : public testing::Test {
 protected:
  void run_commit(milliseconds latency, bool is_confirmed = true) {
    const auto start_time = now;
    detector.start_commit(start_time);
    now += latency;
    detector.finish_commit(start_time, is_confirmed, now);
  }
  bool is_timeout_raised() const { return detector.get_timeout_min(now) == kSlowQuorumTimeout; }

  SlowQuorumDetector::Clock::time_point now;
  SlowQuorumDetector detector;
};

TEST_F(SlowQuorumDetectorTest, IgnoresAnOutageAndARaftElection) {
  run_commit(seconds(5), /*is_confirmed=*/false);
  EXPECT_FALSE(is_timeout_raised());
  run_commit(milliseconds(1200));
  EXPECT_FALSE(is_timeout_raised());
}

TEST_F(SlowQuorumDetectorTest, RaisesTheTimeoutFromASlowCommitUntilAFastOne) {
  run_commit(milliseconds(2500));
  EXPECT_TRUE(is_timeout_raised());
  run_commit(seconds(6), /*is_confirmed=*/false);
  run_commit(seconds(1));
  EXPECT_TRUE(is_timeout_raised());
  run_commit(milliseconds(10));
  EXPECT_FALSE(is_timeout_raised());
}

TEST_F(SlowQuorumDetectorTest, ReturnsToTheShortTimeoutIfTheLongOneExpires) {
  run_commit(seconds(5));
  run_commit(kSlowQuorumTimeout, /*is_confirmed=*/false);
  EXPECT_FALSE(is_timeout_raised());
}

TEST_F(SlowQuorumDetectorTest, KeepsTheTimeoutWhileACommitRuns) {
  run_commit(seconds(5));
  detector.start_commit(now);
  now += seconds(10);
  EXPECT_TRUE(is_timeout_raised());
}

TEST_F(SlowQuorumDetectorTest, DoesNotDelayALaterFailover) {
  run_commit(seconds(5));
  now += seconds(2);
  EXPECT_FALSE(is_timeout_raised());
  detector.start_commit(now);
  EXPECT_FALSE(is_timeout_raised());
}

}  // namespace
}  // namespace roundtrip
