#include "cluster/node/seed/term_watchdog.h"

#include <gmock/gmock.h>

namespace roundtrip {
namespace {

using testing::HasSubstr;

// Returns the first reason to resign. In each tick the thread runs, and reads heartbeats from `senders`.
std::string run_ticks(TermWatchdog& watchdog, unsigned count, const std::vector<std::string>& senders) {
  for (unsigned tick = 0; tick < count; ++tick) {
    watchdog.record_progress();
    for (const std::string& sender : senders) watchdog.record_heartbeat(sender);
    if (std::string reason = watchdog.advance_tick(); !reason.empty()) return reason;
  }
  return {};
}

TEST(TermWatchdog, EndsATermThatNoMajorityOfSeedsReaches) {
  TermWatchdog watchdog({"a", "b", "c"}, "a", false);
  watchdog.start_term(1);
  EXPECT_EQ(run_ticks(watchdog, 100, {"b"}), "");
  EXPECT_THAT(run_ticks(watchdog, TermWatchdog::kSilenceTickLimit, {"a", "worker"}),
              HasSubstr("too few seeds"));
  watchdog.end_term();
  EXPECT_FALSE(watchdog.is_candidacy_allowed());
  run_ticks(watchdog, TermWatchdog::kAbstentionTickCount, {});
  EXPECT_TRUE(watchdog.is_candidacy_allowed());

  // No other seed has taken over.
  watchdog.start_term(2);
  EXPECT_EQ(run_ticks(watchdog, TermWatchdog::kSilenceTickLimit + 1, {}), "");
}

TEST(TermWatchdog, WithAnExternalEtcdAnyOtherNodeIsEnough) {
  TermWatchdog watchdog({"a", "b", "c"}, "a", true), only_seed({"a", "a", "a"}, "a", true);
  watchdog.start_term(1);
  only_seed.start_term(1);
  EXPECT_EQ(run_ticks(watchdog, 100, {"worker"}), "");
  EXPECT_NE(run_ticks(watchdog, 100, {"a"}), "");
  EXPECT_EQ(run_ticks(only_seed, 100, {}), "");
}

TEST(TermWatchdog, KeepsABusyCoordinatorButNotAStuckOne) {
  TermWatchdog watchdog({"a", "b", "c"}, "a", false);
  watchdog.start_term(1);
  for (int step = 0; step < 3; ++step) {
    watchdog.record_heartbeat("b");
    for (unsigned tick = 0; tick < TermWatchdog::kStallTickLimit; ++tick)
      ASSERT_EQ(watchdog.advance_tick(), "");
  }
  EXPECT_THAT(watchdog.advance_tick(), HasSubstr("no progress"));
  for (int tick = 0; tick < 100; ++tick) ASSERT_EQ(watchdog.advance_tick(), "");
  EXPECT_FALSE(watchdog.is_candidacy_allowed());
}

}  // namespace
}  // namespace roundtrip
