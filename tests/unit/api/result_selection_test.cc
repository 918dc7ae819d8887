#include "api/protocol/result_selection.h"

#include <gmock/gmock.h>

#include "api/protocol/coverage_headers.h"
#include "base/error.h"
#include "cluster/job_status.h"

namespace roundtrip {
namespace {

// Each range has one segment with one cycle.
void add_range(ResultSnapshot& snapshot, uint32_t first, uint32_t end, bool is_reachable = true) {
  FinishedRange& range = *snapshot.add_ranges();
  range.mutable_ranks()->set_first(first);
  range.mutable_ranks()->set_end(end);
  range.set_is_reachable(is_reachable);
  range.mutable_totals()->add_count_by_length(1);
  RangeSegment& segment = *range.add_segments();
  segment.mutable_blob()->set_id(fmt::format("segment-{}", first));
  segment.set_is_reachable(is_reachable);
}

TEST(ResultSelectionTest, OnlyACompleteJobIsNotPartial) {
  ResultSnapshot snapshot;
  add_range(snapshot, 0, 5);
  add_range(snapshot, 5, 9);
  EXPECT_TRUE(select_results(snapshot, false).is_partial);
  snapshot.mutable_status()->set_state(JOB_COMPLETE);
  EXPECT_EQ(describe_coverage(select_results(snapshot, true)).dump(),
            R"({"partial":false,"finished_ranges":[[0,9]]})");
}

TEST(ResultSelectionTest, AnUnreachableSegmentFailsTheReadOrMakesItPartial) {
  ResultSnapshot snapshot;
  snapshot.mutable_status()->set_state(JOB_COMPLETE);
  add_range(snapshot, 0, 5);
  add_range(snapshot, 5, 9, false);
  add_range(snapshot, 9, 10);
  EXPECT_THAT([&] { select_results(snapshot, false); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("segment-5")));
  const ResultSelection selection = select_results(snapshot, true);
  EXPECT_EQ(describe_coverage(selection).dump(), R"({"partial":true,"finished_ranges":[[0,5],[9,10]]})");
  EXPECT_EQ(selection.segments.size(), 2);
  EXPECT_EQ(count_cycles(selection.totals), 2);
  check_cycle_count(selection, UINT64_MAX, 2);
  check_cycle_count(selection, 1, 1);
  EXPECT_THROW(check_cycle_count(selection, UINT64_MAX, 1), Error);
}

TEST(CoverageHeadersTest, ALongListOfRangesSpansSeveralHeaders) {
  ResultSnapshot snapshot;
  for (uint32_t index = 0; index < 5000; ++index)
    add_range(snapshot, 4'000'000'000 + 2 * index, 4'000'000'001 + 2 * index);
  const ResultSelection selection = select_results(snapshot, false);
  const HttpHeaders headers = format_coverage_headers(selection);
  EXPECT_GT(headers.size(), 3);
  EXPECT_EQ(parse_coverage_headers(headers), describe_coverage(selection));
}

TEST(CoverageHeadersTest, AResponseWithoutThemIsPartial) {
  EXPECT_EQ(parse_coverage_headers({})["partial"], true);
}

}  // namespace
}  // namespace roundtrip
