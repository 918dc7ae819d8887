#include "base/compute_pool.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <csignal>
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

// The sleeps only order the events so that a lost wakeup hangs the test. A correct pool passes in any order.
TEST(ComputePoolTest, YieldingThreadTakesASlotThatWasReleasedBeforeThePreemptingThreadWoke) {
  constexpr auto kStepDuration = std::chrono::milliseconds(50);
  constexpr int kWakeupDelayMilliseconds = 200;
  const auto previous_handler = std::signal(SIGUSR1, [](int) { poll(nullptr, 0, kWakeupDelayMilliseconds); });
  ComputePool pool(2);
  std::latch has_released(1);
  std::latch are_slots_taken(2);
  std::latch has_signaled(1);
  std::latch has_yielding_thread_resumed(1);
  std::atomic<bool> has_preempted = false;
  std::jthread preempting_thread([&] {
    const ComputePool::Slot slot(pool);
    {
      const ComputePool::BlockingScope blocking(ComputePool::Resumption::kPreempting);
      has_released.count_down();
      are_slots_taken.wait();
    }
    has_preempted = true;
    has_yielding_thread_resumed.wait();
  });
  has_released.wait();
  const std::jthread yielding_thread([&] {
    const ComputePool::Slot slot(pool);
    are_slots_taken.count_down();
    has_signaled.wait();
    while (!has_preempted) ComputePool::run_pending_jobs();
    has_yielding_thread_resumed.count_down();
  });
  {
    const ComputePool::Slot slot(pool);
    are_slots_taken.arrive_and_wait();
    std::this_thread::sleep_for(kStepDuration);
    EXPECT_EQ(pthread_kill(preempting_thread.native_handle(), SIGUSR1), 0);
    has_signaled.count_down();
    std::this_thread::sleep_for(kStepDuration);
  }
  preempting_thread.join();
  std::signal(SIGUSR1, previous_handler);
}

TEST(ComputePoolTest, TimeSharedThreadsTakeTurnsWithoutBlocking) {
  constexpr int kTurnCount = 6;
  ComputePool pool(1);
  std::atomic<int> turn = 0;
  const auto take_turns = [&](int parity) {
    const ComputePool::Slot slot(pool, ComputePool::Priority::kTimeShared);
    for (; turn < kTurnCount; ComputePool::run_pending_jobs()) {
      if (turn % 2 == parity) ++turn;
    }
  };
  std::jthread other_thread(take_turns, 1);
  take_turns(0);
  other_thread.join();
  EXPECT_EQ(turn, kTurnCount);
}

TEST(ComputePoolTest, DoesNotLendTheSlotOfAnUrgentThreadToAnotherKind) {
  ComputePool pool(1);
  std::latch has_released(1);
  std::latch is_slot_taken(1);
  std::atomic<bool> has_resumed = false;
  const std::jthread other_thread([&] { block_and_preempt(pool, has_released, is_slot_taken, has_resumed); });
  has_released.wait();
  const ComputePool::Slot slot(pool, ComputePool::Priority::kUrgent);
  is_slot_taken.count_down();
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  ComputePool::run_pending_jobs();
  EXPECT_FALSE(has_resumed);
}

TEST(ComputePoolTest, BackgroundThreadLendsItsSlotToAQueuedThreadAndResumesAfterIt) {
  ComputePool pool(1);
  const ComputePool::Slot slot(pool, ComputePool::Priority::kBackground);
  std::atomic<int> step = 0;
  const std::jthread normal_thread([&] {
    const ComputePool::Slot normal_slot(pool);
    step = 1;
    for (int count = 0; count < 1000; ++count) ComputePool::run_pending_jobs();
    step = 2;
  });
  while (step == 0) ComputePool::run_pending_jobs();
  EXPECT_EQ(step, 2);
}

TEST(ComputePoolTest, EveryThreadGetsASlotUnderMixedPriorities) {
  using Priority = ComputePool::Priority;
  ComputePool pool(2);
  std::atomic<int> holder_count = 0;
  std::vector<std::jthread> threads;
  for (int index = 0; index < 9; ++index) {
    threads.emplace_back([&, index] {
      const ComputePool::Slot slot(pool, static_cast<Priority>(index % 3));
      for (int count = 0; count < 300; ++count) {
        EXPECT_LE(++holder_count, 2);
        --holder_count;
        ComputePool::run_pending_jobs();
        const ComputePool::BlockingScope scope(static_cast<ComputePool::Resumption>(count % 2));
      }
    });
  }
}

TEST(ComputePoolTest, CountsTheTimeOfJobs) {
  ComputePool pool(1);
  {
    const ComputePool::Slot slot(pool);
    pool.submit_job([] { std::this_thread::sleep_for(std::chrono::milliseconds(5)); }, 1);
    EXPECT_EQ(pool.get_job_seconds(), 0);
  }
  EXPECT_GE(pool.get_job_seconds(), 0.005);
}

}  // namespace
}  // namespace roundtrip
