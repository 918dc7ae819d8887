#include "search/light/range_split.h"

#include <gmock/gmock.h>

namespace roundtrip {
namespace {

using testing::ElementsAre;

SearchTask make_range(uint32_t first_start, uint32_t end_start, uint32_t batch_start_count) {
  SearchTask range;
  range.set_first_start(first_start);
  range.set_end_start(end_start);
  range.set_batch_start_count(batch_start_count);
  return range;
}

// Also checks that the children cover `rest` without a gap or an overlap.
std::vector<uint32_t> list_child_sizes(const SearchTask& rest, uint32_t done_count, double elapsed_time) {
  std::vector<uint32_t> sizes;
  uint32_t end_start = rest.first_start();
  for (const SearchTask& child : split_range(rest, done_count, elapsed_time)) {
    EXPECT_EQ(child.first_start(), std::exchange(end_start, child.end_start()));
    EXPECT_LT(child.first_start(), child.end_start());
    sizes.push_back(child.end_start() - child.first_start());
  }
  EXPECT_EQ(end_start, rest.end_start());
  return sizes;
}

TEST(RangeSplitTest, LeavesNoSmallLastBatch) {
  EXPECT_EQ(balance_batches(make_range(0, 120, 100)).batch_start_count(), 120);
  EXPECT_EQ(balance_batches(make_range(0, 150, 100)).batch_start_count(), 75);
  EXPECT_EQ(balance_batches(make_range(0, 150, 0)).batch_start_count(), 0);
}

TEST(RangeSplitTest, SizesChildrenByTheRateInWholeBatches) {
  EXPECT_THAT(list_child_sizes(make_range(200, 600, 100), 200, 1), ElementsAre(200, 200));
  EXPECT_THAT(list_child_sizes(make_range(100, 400, 100), 100, 5), ElementsAre(100, 100, 100));
  EXPECT_THAT(list_child_sizes(make_range(100, 220, 100), 100, 5), ElementsAre(120));
}

TEST(RangeSplitTest, CutsBelowABatchIfTheAttemptDidNotFinishOne) {
  EXPECT_THAT(list_child_sizes(make_range(10, 40, 100), 10, 2), ElementsAre(10, 10, 10));
}

TEST(RangeSplitTest, CoversRangesOfEverySize) {
  EXPECT_THAT(list_child_sizes(make_range(7, 8, 0), 0, 0), ElementsAre(1));
  EXPECT_EQ(list_child_sizes(make_range(1, UINT32_MAX, 1), 1, 1).size(), 16);
}

}  // namespace
}  // namespace roundtrip
