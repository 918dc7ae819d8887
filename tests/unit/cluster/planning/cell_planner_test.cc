#include "cluster/coordinator/planning/cell_planner.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace roundtrip {
namespace {

// Checks the plan, and returns the workers by host.
std::vector<uint32_t> count_planned_workers(uint32_t partition_count, std::span<const CellHost> hosts) {
  const CellPlan plan = plan_cells(partition_count, hosts);
  std::vector<uint32_t> counts(hosts.size());
  for (uint32_t partition = 0; partition < partition_count; ++partition) {
    EXPECT_EQ(plan.hosts.at(partition).size(), plan.cell_count);
    for (const uint32_t host : plan.hosts[partition]) {
      EXPECT_THAT(hosts[host].partitions, testing::Contains(partition));
      EXPECT_LE(++counts[host], hosts[host].worker_count + hosts[host].spare_worker_count);
    }
  }
  return counts;
}

size_t count_valid_cells(uint32_t partition_count, std::span<const CellHost> hosts) {
  const std::vector<uint32_t> counts = count_planned_workers(partition_count, hosts);
  return std::reduce(counts.begin(), counts.end()) / partition_count;
}

std::vector<CellHost> make_hosts(uint32_t host_count, uint32_t partition_count) {
  std::vector<CellHost> hosts;
  for (uint32_t host = 0; host < host_count; ++host) hosts.push_back({{host % partition_count}, 4});
  return hosts;
}

size_t count_replicas(std::span<const CellHost> hosts) {
  size_t count = 0;
  for (const CellHost& host : hosts) count += host.partitions.size();
  return count;
}

TEST(CellPlannerTest, UsesEveryWorkerOfHostsThatHaveTwoPartitions) {
  constexpr uint32_t kPartitionCount = 131;
  std::vector<CellHost> hosts = make_hosts(kPartitionCount, kPartitionCount);
  for (CellHost& host : hosts) host.partitions.push_back((host.partitions[0] + 17) % kPartitionCount);
  std::ranges::shuffle(hosts, std::mt19937_64(1));
  EXPECT_EQ(count_valid_cells(kPartitionCount, hosts), 4);
  hosts[0].worker_count = 0;
  EXPECT_EQ(count_valid_cells(kPartitionCount, hosts), 3);
}

TEST(CellPlannerTest, PlansNoCellIfAPartitionHasNoReplica) {
  EXPECT_EQ(count_valid_cells(3, make_hosts(2, 3)), 0);
}

TEST(CellPlannerTest, DividesWorkersBySpeedWithinAndAcrossPartitions) {
  std::vector<CellHost> hosts = make_hosts(6, 3);
  for (CellHost& host : hosts) host.spare_worker_count = 2;
  hosts[0].speed = 0.5;
  hosts[3].speed = 1.5;
  EXPECT_THAT(count_planned_workers(3, hosts), testing::ElementsAre(2, 4, 4, 6, 4, 4));

  hosts[1].speed = hosts[4].speed = 0.75;
  hosts[2].speed = hosts[5].speed = 1.25;
  add_cell_replicas(3, hosts, [&](uint32_t host, uint32_t) { return hosts[host].partitions.size() == 1; });
  EXPECT_THAT(count_planned_workers(3, hosts), testing::ElementsAre(2, 3, 5, 6, 3, 5));
}

TEST(CellPlannerTest, GivesThePartitionOfASlowHostToHostsWithIdleWorkers) {
  std::vector<CellHost> hosts = make_hosts(22, 11);
  const auto has_room = [&](uint32_t host, uint32_t) { return hosts[host].partitions.size() == 1; };
  add_cell_replicas(11, hosts, has_room);
  EXPECT_EQ(count_replicas(hosts), 22);
  EXPECT_EQ(count_valid_cells(11, hosts), 8);

  hosts[3].worker_count = 1;
  add_cell_replicas(11, hosts, [](uint32_t, uint32_t) { return false; });
  EXPECT_EQ(count_valid_cells(11, hosts), 5);
  add_cell_replicas(11, hosts, has_room);
  EXPECT_EQ(count_replicas(hosts), 24);
  EXPECT_EQ(count_valid_cells(11, hosts), 7);
}

}  // namespace
}  // namespace roundtrip
