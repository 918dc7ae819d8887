#include "base/blocking_pool.h"

#include <gtest/gtest.h>

#include <array>
#include <atomic>
#include <future>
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

TEST(BlockingPoolTest, RunsItsFirstJobsConcurrently) {
  constexpr int kJobCount = 4;
  std::latch started(kJobCount + 1);
  BlockingPool pool(kJobCount);
  for (int index = 0; index < kJobCount; ++index) pool.submit_job([&] { started.arrive_and_wait(); });
  started.arrive_and_wait();
}

TEST(BlockingPoolTest, RunsAJobOnceItsFirstThreadCanStart) {
  std::promise<void> finished;
  const std::future<void> result = finished.get_future();
  BlockingPool pool(1);
  {
    const ThreadStartFailure failure;
    pool.submit_job([&] { finished.set_value(); });
    EXPECT_EQ(result.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
  }
  result.wait();
}

TEST(BlockingPoolTest, RefusesOnlyTheJobsThatHaveARefusalCallback) {
  std::promise<void> refused;
  std::promise<void> finished;
  BlockingPool pool(1);
  {
    const ThreadStartFailure failure;
    pool.submit_job([&] { finished.set_value(); });
    pool.submit_job([] { ADD_FAILURE() << "the refused job has run"; }, [&] { refused.set_value(); });
    refused.get_future().wait();
  }
  finished.get_future().wait();
}

TEST(BlockingPoolTest, RefusesLaterJobsWithoutDelayUntilAThreadStarts) {
  std::array<std::promise<void>, 20> refusals;
  std::promise<void> finished;
  BlockingPool pool(1);
  {
    const ThreadStartFailure failure;
    // A delay of 2 s for each job would exceed this.
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(30);
    for (std::promise<void>& refused : refusals) {
      pool.submit_job([] { ADD_FAILURE() << "the refused job has run"; }, [&] { refused.set_value(); });
      ASSERT_EQ(refused.get_future().wait_until(deadline), std::future_status::ready);
    }
  }
  pool.submit_job([&] { finished.set_value(); },
                  [&] {
                    ADD_FAILURE() << "the job was refused although a thread can start";
                    finished.set_value();
                  });
  finished.get_future().wait();
}

TEST(BlockingPoolTest, DiscardsAJobWhoseThreadNeverStarts) {
  const BlockingPool earlier_pool(1);
  const ThreadStartFailure failure;
  BlockingPool(1).submit_job([] { ADD_FAILURE() << "the job has run"; });
}

TEST(ComputePoolTest, IsNotCreatedWithoutItsThreads) {
  const ThreadStartFailure failure;
  EXPECT_THROW(ComputePool(2), Error);
}

}  // namespace
}  // namespace roundtrip
