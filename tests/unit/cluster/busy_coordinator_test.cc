// The timeouts of a coordinator that pauses repeatedly, or that cannot execute requests for a long time.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "unit/cluster/job_client.h"
#include "unit/cluster/membership_fixture.h"

namespace roundtrip {
namespace {

class PausingCoordinatorTest : public testing::Test, protected IdleEnvironment {
 protected:
  PausingCoordinatorTest() { spdlog::set_level(spdlog::level::off); }

  double get_time_seconds() const override { return now; }
  LinkStatus get_link_status(const std::string&) override { return {.silent_seconds = INFINITY}; }

  void check_timeouts_after(double gap_seconds) {
    now += gap_seconds;
    membership.check_timeouts();
  }

  double now = 0;
  Membership membership{*this};
};

TEST_F(PausingCoordinatorTest, APauseDoesNotCountAsSilence) {
  const NodeIndex node = add_member(membership, "a", "a");
  check_timeouts_after(0.5);
  check_timeouts_after(100);
  check_timeouts_after(0.9);
  EXPECT_TRUE(membership[node].is_up);
}

TEST_F(PausingCoordinatorTest, TheSilenceBetweenPausesAddsUp) {
  const NodeIndex node = add_member(membership, "a", "a");
  for (int round = 0; round < 10; ++round) {
    check_timeouts_after(0.5);
    check_timeouts_after(1.5);
  }
  EXPECT_FALSE(membership[node].is_up);
}

// An expected failure; see docs/known-issues.md.
TEST_F(PausingCoordinatorTest, KnownIssueAlwaysLateCoordinatorDetectsNoSilentNode) {
  const NodeIndex node = add_member(membership, "a", "a");
  for (int round = 0; round < 1000; ++round) check_timeouts_after(1.1);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(membership[node].is_up), "is_up");
}

// The ticks of the event loop from the last command that precedes ingest to the first task.
int count_planning_ticks(uint32_t small_input_file_count) {
  SimulatedCluster cluster(2);
  cluster.small_input_file_count = small_input_file_count;
  JobClient(cluster).call_action(ACTION_SUBMIT);
  int tick_count = 0;
  const auto is_task = [](const auto& sent) { return sent.second.has_run_task(); };
  EXPECT_TRUE(cluster.run_until([&] {
    if (std::ranges::any_of(cluster.sent_commands, is_task)) return true;
    tick_count = cluster.sent_commands.empty() ? tick_count + 1 : 0;
    cluster.sent_commands.clear();
    return false;
  }));
  return tick_count;
}

// An expected failure; see docs/known-issues.md. The coordinator handles no event inside a tick, so the work
// of one must not grow with the number of files.
TEST(InputPlanningTest, KnownIssueAllFilesArePlannedInOneTick) {
  const int short_list_tick_count = count_planning_ticks(1);
  const int long_list_tick_count = count_planning_ticks(50'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(long_list_tick_count, short_list_tick_count), "long_list_tick_count");
}

TEST(DeferredRequestTest, AbandonedRequestsDoNotFillTheQueue) {
  SimulatedCluster cluster(4);
  JobClient job(cluster);
  job.call_action(ACTION_SUBMIT);
  ASSERT_TRUE(job.wait_until([](const JobStatus& status) { return status.finished_range_count() > 30; }));
  ClientRequest request;
  request.set_action(ACTION_GET_RANGES);
  request.set_job_id(job.fetch_status().job_id());
  cluster.history_read_seconds = 1000;
  cluster.replace_coordinator();
  // Each of 1,000 readers repeats its request after its timeout of 10 s.
  for (int round = 0; round < 11; ++round) {
    cluster.run_for(10);
    for (int reader = 0; reader < 1000; ++reader) cluster.send_request(request);
  }
  EXPECT_NO_THROW(job.call_action(ACTION_GET_CLUSTER));
}

}  // namespace
}  // namespace roundtrip
