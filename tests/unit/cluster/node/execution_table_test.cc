#include "cluster/coordinator/pipeline/execution_table.h"

#include <gmock/gmock.h>

namespace roundtrip {
namespace {

constexpr NodeIndex kNode = 0;
constexpr uint64_t kTaskBytes = 100;

ExecutionTable make_group_of_three() {
  ExecutionTable table;
  for (uint32_t index = 0; index < 3; ++index) {
    table.add_execution({.id = index + 1,
                         .task = {1, index},
                         .node = kNode,
                         .memory_bytes = kTaskBytes,
                         .group_id = 1,
                         .is_queued = index == 2});
  }
  return table;
}

TEST(ExecutionTableTest, AQueuedExecutionTakesNoMemory) {
  EXPECT_EQ(make_group_of_three().get_load(kNode).memory_bytes, 2 * kTaskBytes);
}

// The group cannot answer before the recomputation, which may have no other node to run on.
TEST(ExecutionTableTest, AGroupWithOneLostInputLeavesItsNodeToTheRecomputation) {
  ExecutionTable table = make_group_of_three();
  EXPECT_THAT(table.update_suspensions(std::vector<TaskRef>{{0, 1}, {1, 0}, {1, 2}}, 1), testing::IsEmpty());
  EXPECT_EQ(table.get_load(kNode).execution_count, 0);
  EXPECT_EQ(table.get_load(kNode).memory_bytes, 0);
  EXPECT_THAT(table.update_suspensions(std::vector<TaskRef>{{1, 0}, {1, 1}, {1, 2}}, 2),
              testing::ElementsAre(kNode));
  EXPECT_EQ(table.get_load(kNode).execution_count, 3);
}

}  // namespace
}  // namespace roundtrip
