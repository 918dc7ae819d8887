#include "partition/row_sort.h"

#include <gtest/gtest.h>
#include <hwy/highway.h>

namespace roundtrip {
namespace {

TEST(RowSortTest, SortsRanksOf32BitsWithEveryInstructionSet) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (Array<Vertex> row; row.size() < 200; row.push_back(row.size() * 2654435761U)) {
      std::vector<Vertex> expected(row.begin(), row.end());
      std::ranges::sort(expected, std::greater());
      std::vector<Vertex> sorted(row.size());
      sort_row(row, sorted.data());
      EXPECT_EQ(sorted, expected) << hwy::TargetName(target);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace roundtrip
