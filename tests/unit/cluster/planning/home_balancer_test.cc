#include "cluster/coordinator/pipeline/home_balancer.h"

#include <gmock/gmock.h>

#include "cluster/coordinator/membership/node_speed_table.h"

namespace roundtrip {
namespace {

using testing::ElementsAre;

std::vector<BalancedTask> make_equal_tasks(uint32_t node_count, uint32_t tasks_per_node) {
  std::vector<BalancedTask> tasks;
  for (uint32_t index = 0; index < node_count * tasks_per_node; ++index)
    tasks.push_back({1, index % node_count});
  return tasks;
}

std::vector<int> count_balanced_tasks(std::vector<BalancedTask> tasks,
                                      const std::vector<double>& capacities) {
  balance_homes(tasks, capacities);
  std::vector<int> counts(capacities.size());
  for (const BalancedTask& task : tasks) ++counts[task.home];
  return counts;
}

TEST(HomeBalancerTest, DistributesTasksInProportionToTheCapacities) {
  EXPECT_THAT(count_balanced_tasks(make_equal_tasks(5, 9), {1, 1, 0.5, 1, 1}),
              ElementsAre(10, 10, 5, 10, 10));
}

TEST(HomeBalancerTest, GivesNoTaskToANodeThatItsFixedWorkKeepsBusy) {
  std::vector<BalancedTask> tasks = make_equal_tasks(9, 8);
  balance_homes(tasks, std::vector<double>{0.4, 1, 1, 1, 1, 1, 1, 1, 1}, /*fixed_work=*/8);
  EXPECT_EQ(std::ranges::count(tasks, 0, &BalancedTask::home), 0);
}

TEST(HomeBalancerTest, MovesNoTaskForSmallDifferences) {
  EXPECT_THAT(count_balanced_tasks(make_equal_tasks(3, 8), {0.92, 1, 1.08}), ElementsAre(8, 8, 8));
}

TEST(HomeBalancerTest, GivesNoTaskToANodeWithoutCapacity) {
  EXPECT_THAT(count_balanced_tasks(make_equal_tasks(2, 6), {0.5, 1, 0}), ElementsAre(4, 8, 0));
}

TEST(HomeBalancerTest, PrefersAnEquivalentNodeToAFasterOne) {
  std::vector<BalancedTask> tasks = make_equal_tasks(3, 2);
  tasks[3].equivalent_nodes = {1};
  balance_homes(tasks, std::vector{0.4, 1.0, 1.1});
  EXPECT_EQ(tasks[0].home, 0);
  EXPECT_EQ(tasks[3].home, 1);
}

TEST(HomeBalancerTest, OverloadsNoEquivalentNode) {
  const std::vector<BalancedTask> tasks(12, {.work = 1, .home = 0, .equivalent_nodes = {1}});
  EXPECT_THAT(count_balanced_tasks(tasks, {1, 1, 1}), ElementsAre(4, 4, 4));
}

TEST(HomeBalancerTest, LeavesALargeTaskAloneOnItsNode) {
  std::vector<BalancedTask> tasks = make_equal_tasks(3, 3);
  tasks[0].work = 10;
  EXPECT_THAT(count_balanced_tasks(tasks, {1, 1, 1}), ElementsAre(1, 4, 4));
}

TEST(NodeSpeedTableTest, ComparesTheWorkPerBusySecondWithTheMedian) {
  NodeSpeedTable speeds;
  speeds.record_work({{{0, 8, 40}, {1, 4, 40}, {2, 16, 80}}});
  EXPECT_NEAR(speeds.get_speed(0), 1, 0.01);
  EXPECT_NEAR(speeds.get_speed(1), 0.5, 0.01);
  EXPECT_NEAR(speeds.get_speed(2), 1, 0.01);
  EXPECT_EQ(speeds.get_speed(3), 1);
}

TEST(NodeSpeedTableTest, IgnoresShortSamplesAndForgetsAPause) {
  NodeSpeedTable speeds;
  speeds.record_work({{{0, 1, 0.003}, {1, 1, 0.001}, {2, 1, 0.001}}});
  EXPECT_GT(speeds.get_speed(0), 0.98);
  speeds.record_work({{{0, 1, 1000}, {1, 1, 5}, {2, 1, 5}}});
  EXPECT_GE(speeds.get_speed(0), NodeSpeedTable::kSpeedMin);
  for (int stage = 0; stage < 8; ++stage) speeds.record_work({{{0, 1, 5}, {1, 1, 5}, {2, 1, 5}}});
  EXPECT_GT(speeds.get_speed(0), 0.95);
}

}  // namespace
}  // namespace roundtrip
