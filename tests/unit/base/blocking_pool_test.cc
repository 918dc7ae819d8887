#include "base/blocking_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>

#include "base/compute_pool.h"
#include "unit/support/default_stack_size.h"

namespace roundtrip {
namespace {

// No thread can start in its scope, because no stack of the default size can be allocated.
struct ThreadStartFailure {
  ScopedDefaultStackSize stack_size{size_t{1} << 60};
};

TEST(BlockingPoolTest, RunsEveryJobOnceIfNoFurtherThreadStarts) {
  constexpr int kJobCount = 8;
  std::latch submitted(1);
  std::latch finished(kJobCount);
  std::atomic<int> run_count = 0;
  BlockingPool pool(kJobCount);
  {
    const ThreadStartFailure failure;
    for (int index = 0; index < kJobCount; ++index) {
      EXPECT_NO_THROW(pool.submit_job([&] {
        submitted.wait();
        ++run_count;
        finished.count_down();
      }));
    }
  }
  submitted.count_down();
  finished.wait();
  EXPECT_EQ(run_count, kJobCount);
}

TEST(BlockingPoolTest, PoolWithoutAThreadIsNotCreated) {
  const ThreadStartFailure failure;
  EXPECT_THROW(BlockingPool(1), Error);
  EXPECT_THROW(ComputePool(2), Error);
}

}  // namespace
}  // namespace roundtrip
