#include <gtest/gtest.h>

#include "partition/partition.h"

namespace roundtrip {
namespace {

// Plans a graph of one component, with 18 edges and 5 bytes of account ID per vertex.
uint32_t plan_piece_count(uint64_t vertex_count, uint32_t worker_count, uint32_t partition_count,
                          uint64_t worker_memory_bytes) {
  GraphShard shard;
  shard.mutable_accounts()->set_size(vertex_count / worker_count * 5);
  SccResult components;
  components.mutable_totals()->set_account_count(vertex_count / worker_count);
  components.mutable_totals()->set_cyclic_vertex_count(vertex_count / worker_count);
  components.mutable_totals()->set_cyclic_edge_count(vertex_count / worker_count * 18);
  return plan_partition_requests(
             std::vector(worker_count, shard), std::vector(worker_count, components),
             {.partition_count = partition_count, .worker_memory_bytes = worker_memory_bytes})[0]
      .piece_count();
}

TEST(PartitionPlanningTest, SmallGraphHasOnePiecePerPartition) {
  EXPECT_EQ(plan_piece_count(1000, 32, 3, 400e6), 3);
}

TEST(PartitionPlanningTest, PiecesKeepMostWorkersBusy) {
  EXPECT_EQ(plan_piece_count(16e6, 32, 8, 400e6), 32);
  EXPECT_EQ(plan_piece_count(16e6, 32, 12, 400e6), 60);
  EXPECT_EQ(plan_piece_count(16e6, 32, 256, 400e6), 256);
}

TEST(PartitionPlanningTest, PiecesFitTheMemoryAndThe32BitOffsets) {
  EXPECT_EQ(plan_piece_count(16e6, 32, 32, 170e6), 64);
  EXPECT_LT(2.1e9 * 18 * 2 / plan_piece_count(2.1e9, 1, 1, 1e12), UINT32_MAX / 4);
}

}  // namespace
}  // namespace roundtrip
