#include "metadata/supervisor/election_timeout.h"

#include <gtest/gtest.h>

#include <vector>

namespace roundtrip {
namespace {

class ElectionTimeoutTest : public testing::Test {
 protected:
  ElectionTimeoutTest() { timeout.reset_timeout(now); }

  // The first revision is the member's own. Each revision rises by its step per second.
  void run_seconds(int count, std::vector<int64_t> steps) {
    revisions.resize(steps.size());
    for (int second = 0; second < count; ++second) {
      now += std::chrono::seconds(1);
      for (size_t index = 0; index < steps.size(); ++index) revisions[index] += steps[index];
      if (timeout.is_review_due(revisions.front(), has_leader, now))
        timeout.review_timeout(revisions, raised_count, 3, now);
    }
  }

  ElectionTimeout::Clock::time_point now;
  ElectionTimeout timeout{0};
  bool has_leader = true;
  size_t raised_count = 0;
  std::vector<int64_t> revisions;
};

TEST_F(ElectionTimeoutTest, GrowsWhileAQuorumCommitsNothingAndShrinksWhenAllMembersAreBack) {
  run_seconds(15, {0, 0});
  EXPECT_GT(timeout.get_timeout(), kElectionTimeoutMin);
  run_seconds(300, {1, 1});
  EXPECT_GT(timeout.get_timeout(), kElectionTimeoutMin);
  run_seconds(70, {1, 1, 1});
  EXPECT_EQ(timeout.get_timeout(), kElectionTimeoutMin);
}

TEST_F(ElectionTimeoutTest, GrowsIfAnIrreplaceableLeaderIsLostRepeatedly) {
  for (const size_t answering_count : {3, 2}) {
    EXPECT_EQ(timeout.get_timeout(), kElectionTimeoutMin);
    for (int change = 0; change < 10; ++change) {
      has_leader = !has_leader;
      run_seconds(2, std::vector<int64_t>(answering_count, 1));
    }
  }
  EXPECT_GT(timeout.get_timeout(), kElectionTimeoutMin);
}

TEST_F(ElectionTimeoutTest, CountsASilentMemberWithALongerTimeoutTowardTheQuorum) {
  raised_count = 1;
  run_seconds(60, {1});
  EXPECT_EQ(timeout.get_timeout(), kElectionTimeoutMin);
  has_leader = false;
  run_seconds(15, {0});
  EXPECT_GT(timeout.get_timeout(), kElectionTimeoutMin);
}

TEST_F(ElectionTimeoutTest, DoesNotCountTheRestartOfItsMemberAsAStall) {
  for (int second = 0; second < 20 && timeout.get_timeout() == kElectionTimeoutMin; ++second)
    run_seconds(1, {0, 0});
  ASSERT_EQ(timeout.get_timeout(), std::chrono::seconds(8));
  now += std::chrono::seconds(50);
  run_seconds(30, {0, 0});
  EXPECT_EQ(timeout.get_timeout(), std::chrono::seconds(8));
  run_seconds(60, {0, 0});
  EXPECT_EQ(timeout.get_timeout(), std::chrono::seconds(32));
}

TEST_F(ElectionTimeoutTest, IgnoresAMissingQuorumACutOffMemberAndAPause) {
  run_seconds(60, {0});
  run_seconds(60, {0, 1, 1});
  now += std::chrono::hours(1);
  run_seconds(1, {0, 1, 1});
  EXPECT_EQ(timeout.get_timeout(), kElectionTimeoutMin);
}

}  // namespace
}  // namespace roundtrip
