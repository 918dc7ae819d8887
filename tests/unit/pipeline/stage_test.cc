#include "pipeline/stage.h"

#include <gtest/gtest.h>

namespace roundtrip {
namespace {

constexpr uint64_t kTaskBytes = 64 << 20;

PipelineShape make_shape(uint32_t node_count, uint32_t thread_count) {
  return {node_count, node_count * thread_count, kTaskBytes, 4 * kTaskBytes};
}

TEST(TaskCountTest, TinyInputHasOneTask) { EXPECT_EQ(select_task_count(make_shape(400, 64), 100, 1000), 1); }

TEST(TaskCountTest, LargeInputHasSeveralTasksOnEverySlot) {
  EXPECT_EQ(select_task_count(make_shape(32, 1), 300'000'000, 0), 4 * 32);
  EXPECT_EQ(select_task_count(make_shape(32, 2), 3'000'000'000, 0), 8 * 64);
  EXPECT_EQ(select_task_count(make_shape(128, 2), 4'000'000'000, 0), 4 * 256);
}

TEST(TaskCountTest, MessagesLimitTheTasksOfALargeCluster) {
  EXPECT_EQ(select_task_count(make_shape(1000, 1), 300'000'000, 0), 137);
  EXPECT_GT(select_task_count(make_shape(400, 64), 38'000'000'000, 0), 400 * 8);
}

TEST(TaskCountTest, MemoryRaisesTheCountToAMultipleOfTheSlots) {
  EXPECT_EQ(select_task_count(make_shape(3, 1), 100, 100 * kTaskBytes), 102);
}

}  // namespace
}  // namespace roundtrip
