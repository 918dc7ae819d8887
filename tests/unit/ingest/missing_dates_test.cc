// Which days and hours a table with date directories must have. 2026-01-05 is a Monday.
#include "input/checks/delivery/missing_dates.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

namespace roundtrip {
namespace {

using testing::HasSubstr;

class MissingDatesTest : public testing::Test {
 protected:
  void add_paths(std::string_view format, int first, int last, const std::set<int>& omitted = {}) {
    for (int number = first; number <= last; ++number) {
      if (!omitted.contains(number)) paths.push_back(fmt::format(fmt::runtime(format), number) + "/a.csv");
    }
  }
  void add_days(int first, int last, const std::set<int>& omitted = {}) {
    add_paths("/in/dt=2026-01-{:02}", first, last, omitted);
  }

  // The missing times that the failure names, or else empty text.
  std::string find_missing_times(const std::string& since, const std::string& until) {
    spec.set_since(since);
    spec.set_until(until);
    MissingDateCheck check(spec);
    for (const std::string& path : paths) check.add_path(path);
    const std::string failure = check.find_failure().value_or("no file for , although");
    const size_t begin = failure.find("no file for ") + std::string_view("no file for ").size();
    return failure.substr(begin, failure.find(", although") - begin);
  }

  InputSpec spec;
  std::vector<std::string> paths;
};

TEST_F(MissingDatesTest, RequiresEachWeekdayBetweenTheBounds) {
  add_days(5, 9, {7});
  EXPECT_EQ(find_missing_times("2026-01-05", "2026-01-10"), "2026-01-07");
  EXPECT_EQ(find_missing_times("2026-01-05", "2026-01-07"), "");
  EXPECT_EQ(find_missing_times("2026-01-08", "2026-01-12"), "");
  EXPECT_EQ(find_missing_times("2026-01-02", "2026-01-12T23:59:59"), "2026-01-02, 2026-01-07, 2026-01-12");
  EXPECT_EQ(find_missing_times("2026-01-05", ""), "2026-01-07");
  EXPECT_EQ(find_missing_times("", "2026-01-07"), "");
  EXPECT_EQ(find_missing_times("", ""), "");
  EXPECT_EQ(find_missing_times("2025-01-01", ""), "2026-01-07");
  EXPECT_THAT(find_missing_times("2025-01-01", "2026-01-10"), HasSubstr("more days"));
}

TEST_F(MissingDatesTest, BoundInAnotherTimeZoneRequiresNoFurtherDay) {
  add_days(6, 8);
  EXPECT_EQ(find_missing_times("2026-01-06T00:00:00+09:00", "2026-01-09T00:00:00-08:00"), "");
}

TEST_F(MissingDatesTest, ClosedDateNeedsNoDirectory) {
  add_days(5, 9, {6, 8});
  spec.add_closed_dates("2026-01-06");
  EXPECT_EQ(find_missing_times("2026-01-05", "2026-01-10"), "2026-01-08");
}

TEST_F(MissingDatesTest, RequiresAWeekendOnlyIfTheTableHasAllOthers) {
  add_days(5, 25, {17, 18});
  EXPECT_EQ(find_missing_times("2026-01-12", "2026-01-26"), "2026-01-17, 2026-01-18");
  paths.clear();
  add_days(5, 25, {11, 18, 25});
  EXPECT_EQ(find_missing_times("2026-01-12", "2026-01-26"), "");
  paths.clear();
  add_days(5, 16, {10, 11});
  EXPECT_EQ(find_missing_times("2026-01-05", "2026-01-17"), "");
}

TEST_F(MissingDatesTest, RequiresAnHourOnlyIfTheTableHasAllOthers) {
  add_paths("/in/dt=2026-01-05/hour={}", 0, 23, {13});
  EXPECT_EQ(find_missing_times("2026-01-05", "2026-01-06"), "2026-01-05T13:00");
  EXPECT_EQ(find_missing_times("2026-01-05T14:00:00", "2026-01-06"), "");
  paths.clear();
  add_paths("/in/dt=2026-01-09/hour={}", 0, 23);
  add_paths("/in/dt=2026-01-12/hour={}", 0, 20);
  EXPECT_EQ(find_missing_times("2026-01-09", "2026-01-12T21:00:00"), "");
  EXPECT_EQ(find_missing_times("2026-01-09", "2026-01-13"), "2026-01-12T21:00");
  paths.clear();
  for (const int day : {5, 6, 7}) add_paths(fmt::format("/in/dt=2026-01-0{}/hour={{}}", day), 8, 18);
  EXPECT_EQ(find_missing_times("2026-01-05", "2026-01-08"), "");
  EXPECT_EQ(find_missing_times("2026-01-05", "2026-01-09"), "2026-01-08");
}

TEST_F(MissingDatesTest, ReadsEveryFormOfDirectory) {
  add_paths("/in/year=2026/month=1/day={}/bank=a", 5, 9, {6, 8});
  EXPECT_EQ(find_missing_times("2026-01-05", "2026-01-10"), "2026-01-06, 2026-01-08");
  paths.clear();
  add_paths("/in/dt=202601{:02}", 5, 9, {7});
  EXPECT_EQ(find_missing_times("20260105", "20260110"), "2026-01-07");
  spec.set_time_column("event_time");
  EXPECT_EQ(find_missing_times("2026-01-05", "2026-01-10"), "2026-01-07");
}

TEST_F(MissingDatesTest, LongerPeriodsHaveNoMissingDay) {
  add_paths("/in/dt=2026-{:02}-01", 1, 3);
  EXPECT_EQ(find_missing_times("2026-01-01", "2026-04-01"), "");
  paths = {"/in/month=2026-01-01/a.csv"};
  spec.set_time_column("month");
  EXPECT_EQ(find_missing_times("2026-01-01", "2026-02-01"), "");
}

TEST_F(MissingDatesTest, AnotherTableMayContinueATableButFillsNoGap) {
  add_paths("/archive/dt=2026-01-{:02}", 5, 6);
  add_days(7, 9);
  EXPECT_EQ(find_missing_times("2026-01-05", "2026-01-10"), "");
  add_paths("/cards/dt=2026-01-{:02}", 5, 9, {8});
  EXPECT_EQ(find_missing_times("2026-01-05", "2026-01-10"), "2026-01-08");
}

}  // namespace
}  // namespace roundtrip
