#include <gtest/gtest.h>

#include <latch>
#include <numeric>
#include <random>

#include "base/bytes.h"
#include "base/compute_pool.h"
#include "base/core_binding.h"
#include "base/divider.h"
#include "unit/support/error_code.h"

namespace roundtrip {
namespace {

TEST(ArrayTest, KeepsItsContentsBetweenTheHeapAndAMapping) {
  Array<uint32_t> values;
  for (uint32_t i = 0; i < 5'000'000; ++i) values.push_back(i);
  EXPECT_EQ(std::accumulate(values.begin(), values.end(), uint64_t{0}), uint64_t{5'000'000} * 4'999'999 / 2);
  values.resize(3);
  values.shrink_to_fit();
  EXPECT_EQ(std::vector(values.begin(), values.end()), (std::vector<uint32_t>{0, 1, 2}));
}

TEST(BytesTest, ReadsVarintsBackAndRejectsTruncatedOnes) {
  for (const uint64_t value : {uint64_t{0}, uint64_t{127}, uint64_t{128}, uint64_t{1} << 35, UINT64_MAX}) {
    Buffer buffer;
    append_varint(buffer, value);
    EXPECT_EQ(ByteReader(buffer).read_varint(), value);
    buffer.pop_back();
    EXPECT_EQ(catch_error_code([&] { ByteReader(buffer).read_varint(); }), ErrorCode::kCorrupt);
  }
}

TEST(DividerTest, MatchesHardwareDivision) {
  std::mt19937 random(1);
  for (const uint32_t divisor : {1U, 2U, 3U, 7U, 32U, 1000U, 65537U, 1U << 31, UINT32_MAX}) {
    std::vector<uint32_t> values = {0,         divisor - 1, divisor, 1U << 31, UINT32_MAX / divisor * divisor,
                                    UINT32_MAX};
    std::generate_n(std::back_inserter(values), 1000, std::ref(random));
    for (const uint32_t value : values) {
      ASSERT_EQ(Divider(divisor).get_quotient(value), value / divisor);
      ASSERT_EQ(Divider(divisor).get_remainder(value), value % divisor);
    }
  }
}

TEST(CoreBindingTest, ConfinesOnlyTheThreadsThatStartInItsScope) {
  const std::vector<unsigned> cores = list_allowed_cores();
  ASSERT_FALSE(cores.empty());
  const std::vector<unsigned> last_core = {cores.back()};
  std::latch has_scope_ended(1);
  std::jthread thread;
  {
    const CoreBinding binding(last_core);
    thread = std::jthread([&] {
      has_scope_ended.wait();
      EXPECT_EQ(list_allowed_cores(), last_core);
    });
  }
  has_scope_ended.count_down();
  EXPECT_EQ(list_allowed_cores(), cores);
  const std::vector<unsigned> absent_core = {cores.back() + 1};
  EXPECT_EQ(catch_error_code([&] { const CoreBinding binding(absent_core); }), ErrorCode::kInvalidInput);
}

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

TEST(ComputePoolTest, LendsTheSlotToAPreemptingThread) {
  ComputePool pool(1);
  std::latch has_released(1);
  std::latch is_slot_taken(1);
  std::atomic<bool> has_resumed = false;
  const std::jthread preempting_thread([&] {
    const ComputePool::Slot slot(pool);
    {
      const ComputePool::BlockingScope blocking(ComputePool::Resumption::kPreempting);
      has_released.count_down();
      is_slot_taken.wait();
    }
    has_resumed = true;
  });
  has_released.wait();
  const ComputePool::Slot slot(pool);
  is_slot_taken.count_down();
  while (!has_resumed) ComputePool::run_pending_jobs();
}

}  // namespace
}  // namespace roundtrip
