#include "cluster/node/execution/memory_budget.h"

#include <gmock/gmock.h>

#include <future>

#include "unit/support/error_code.h"

namespace roundtrip {
namespace {

TEST(MemoryBudgetTest, WaitsForALeaseToEnd) {
  MemoryBudget budget(100);
  EXPECT_EQ(catch_error_code([&] { budget.acquire_bytes(101, {}); }), ErrorCode::kOutOfMemory);
  MemoryBudget::Lease lease = budget.acquire_bytes(60, {});
  const std::stop_source stopped;
  stopped.request_stop();
  EXPECT_EQ(catch_error_code([&] { budget.acquire_bytes(41, stopped.get_token()); }), ErrorCode::kAborted);
  std::future<MemoryBudget::Lease> next = std::async([&] { return budget.acquire_bytes(100, {}); });
  lease.reset();
  EXPECT_NE(next.get(), nullptr);
}

TEST(MemoryBudgetTest, LendsSpareMemoryOnlyWhileNoJobAsksForAny) {
  MemoryBudget budget(100, std::chrono::hours(1));
  const MemoryBudget::Lease spare = budget.try_acquire_spare_bytes(60);
  EXPECT_NE(spare, nullptr);
  EXPECT_EQ(budget.try_acquire_spare_bytes(41), nullptr);
  budget.acquire_bytes(1, {});
  EXPECT_EQ(budget.try_acquire_spare_bytes(1), nullptr);

  MemoryBudget idle_budget(100, std::chrono::milliseconds(0));
  idle_budget.acquire_bytes(100, {});
  EXPECT_NE(idle_budget.try_acquire_spare_bytes(100), nullptr);
}

}  // namespace
}  // namespace roundtrip
