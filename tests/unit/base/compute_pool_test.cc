#include "base/compute_pool.h"

#include <gmock/gmock.h>

#include <latch>

namespace roundtrip {
namespace {

constexpr double kNeverOverdueSeconds = 1e9;

TEST(ComputePoolTest, RunsEveryJobWithinTheSlotCount) {
  constexpr int kThreadCount = 6;
  constexpr int kIterationCount = 500;
  std::latch pending_jobs(ptrdiff_t{kThreadCount} * kIterationCount);
  std::atomic<int> computing_count = 0;
  std::atomic<bool> exceeded_slots = false;
  const auto compute = [&] {
    if (++computing_count > 2) exceeded_slots = true;
    std::this_thread::yield();
    --computing_count;
  };
  ComputePool pool(2, kNeverOverdueSeconds);
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      const ComputePool::Slot slot(pool);
      for (int i = 0; i < kIterationCount; ++i) {
        compute();
        ComputePool::run_pending_jobs();
        const ComputePool::BlockingScope blocking(i % 2 == 0 ? ComputePool::Resumption::kQueued
                                                             : ComputePool::Resumption::kPreempting);
        pool.submit_job(
            [&] {
              compute();
              ComputePool::run_pending_jobs();
              pending_jobs.count_down();
            },
            i);
      }
    });
  }
  pending_jobs.wait();
  EXPECT_FALSE(exceeded_slots);
}

TEST(ComputePoolTest, InterruptsAJobOnlyForMuchCheaperOnes) {
  std::string order;
  ComputePool pool(1, kNeverOverdueSeconds);
  const ComputePool::Slot slot(pool);
  pool.submit_job(
      [&] {
        ComputePool::run_pending_jobs();
        order += 'a';
      },
      100);
  pool.submit_job([&] { order += 'b'; }, 50);
  pool.submit_job([&] { order += 'c'; }, 10);
  ComputePool::run_pending_jobs();
  EXPECT_EQ(order, "cab");
}

TEST(ComputePoolTest, RunsOverdueJobsWhileTheSlotHolderDoesNotYield) {
  std::latch pending_jobs(2);
  ComputePool pool(1, 0);
  const ComputePool::Slot slot(pool);
  for (int i = 0; i < 2; ++i) pool.submit_job([&] { pending_jobs.count_down(); }, 1);
  pending_jobs.wait();
}

void block_and_preempt(ComputePool& pool, std::latch& has_released, std::latch& is_slot_taken,
                       std::atomic<bool>& has_resumed) {
  const ComputePool::Slot slot(pool);
  {
    const ComputePool::BlockingScope blocking(ComputePool::Resumption::kPreempting);
    has_released.count_down();
    is_slot_taken.wait();
  }
  has_resumed = true;
}

TEST(ComputePoolTest, LendsTheSlotToAPreemptingThread) {
  ComputePool pool(1);
  std::latch has_released(1);
  std::latch is_slot_taken(1);
  std::atomic<bool> has_resumed = false;
  const std::jthread preempting_thread(
      [&] { block_and_preempt(pool, has_released, is_slot_taken, has_resumed); });
  has_released.wait();
  const ComputePool::Slot slot(pool);
  is_slot_taken.count_down();
  while (!has_resumed) ComputePool::run_pending_jobs();
}

TEST(ComputePoolTest, DoesNotLendTheSlotOfAnUrgentThreadToAnotherKind) {
  ComputePool pool(1);
  std::latch has_released(1);
  std::latch is_slot_taken(1);
  std::atomic<bool> has_resumed = false;
  const std::jthread other_thread([&] { block_and_preempt(pool, has_released, is_slot_taken, has_resumed); });
  has_released.wait();
  const ComputePool::Slot slot(pool, /*is_urgent=*/true);
  is_slot_taken.count_down();
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  ComputePool::run_pending_jobs();
  EXPECT_FALSE(has_resumed);
}

}  // namespace
}  // namespace roundtrip
