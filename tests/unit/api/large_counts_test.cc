// The full nightly job has more cycles and segment bytes than 32 bits hold.
#include <gtest/gtest.h>

#include "api/protocol/status_json.h"
#include "cluster/coordinator/state/task_ledger.h"

namespace roundtrip {
namespace {

TEST(LargeCountsTest, TotalsAbove32BitsReachTheStatus) {
  constexpr uint64_t kCountPerTask = 3'000'000'000;
  const std::vector<uint32_t> range_ends = {2'000'000'000, 3'000'000'000, 4'000'000'000};
  TaskLedger ledger(range_ends);
  SearchResult result;
  result.mutable_totals()->add_count_by_length(kCountPerTask);
  result.mutable_totals()->add_count_by_length(2 * kCountPerTask);
  result.mutable_segment()->set_size(2 * kCountPerTask);
  for (TaskId task_id = 0; task_id < range_ends.size(); ++task_id) {
    ledger.apply_commit(ledger.make_commit({task_id}, {result}));
  }
  EXPECT_EQ(ledger.get_cycle_count(), 9 * kCountPerTask);
  EXPECT_EQ(ledger.get_segment_bytes(), 6 * kCountPerTask);

  const Json totals = describe_totals(ledger.get_finished_totals(), 2);
  EXPECT_EQ(totals["cycle_count"].dump(), "27000000000");
  EXPECT_EQ(totals["cycle_count_by_length"].dump(), "[9000000000,18000000000]");
}

}  // namespace
}  // namespace roundtrip
