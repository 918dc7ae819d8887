#include "cluster/node/execution/write_behind_budget.h"

#include <gtest/gtest.h>

#include <array>
#include <vector>

#include "cluster/memory_plan.h"

namespace roundtrip {
namespace {

size_t count_admitted_attempts(WriteBehindBudget& budget, uint64_t segment_bytes) {
  std::vector<MemoryBudget::Lease> leases;
  while (MemoryBudget::Lease lease = budget.try_acquire_segments(std::array{segment_bytes}))
    leases.push_back(std::move(lease));
  return leases.size();
}

TEST(WriteBehindBudgetTest, BoundsTheAttemptsTheUnsyncedBytesAndTheRetainedParts) {
  WriteBehindBudget budget(/*work_memory_bytes=*/320 * kMebibyte, /*attempt_count_max=*/20);
  EXPECT_EQ(count_admitted_attempts(budget, 1000), 20);
  EXPECT_EQ(count_admitted_attempts(budget, 100 * kMebibyte), 2);
  EXPECT_EQ(count_admitted_attempts(budget, 2 * kMebibyte), 8);
  EXPECT_EQ(count_admitted_attempts(budget, 300 * kMebibyte), 0);
  EXPECT_EQ(count_admitted_attempts(budget, 1000), 20) << "a refusal keeps nothing";
}

}  // namespace
}  // namespace roundtrip
