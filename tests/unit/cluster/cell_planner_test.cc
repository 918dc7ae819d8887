#include "cluster/coordinator/planning/cell_planner.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace roundtrip {
namespace {

size_t count_valid_cells(uint32_t partition_count, std::span<const CellHost> hosts) {
  const std::vector<Cell> cells = plan_cells(partition_count, hosts);
  std::vector<uint32_t> worker_counts(hosts.size());
  for (const Cell& cell : cells) {
    for (uint32_t partition = 0; partition < partition_count; ++partition) {
      EXPECT_THAT(hosts[cell.at(partition)].partitions, testing::Contains(partition));
      EXPECT_LE(++worker_counts[cell[partition]], hosts[cell[partition]].worker_count);
    }
  }
  return cells.size();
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
