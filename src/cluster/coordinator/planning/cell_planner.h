// Divides the workers of a cluster into cells of the strategy dfs, each with one worker per partition. Pure.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

namespace roundtrip {

struct CellHost {
  std::vector<uint32_t> partitions;  // in its memory
  uint32_t worker_count = 0;
};

// The host of each partition's worker.
using Cell = std::vector<uint32_t>;

// As many cells as the hosts can run at once. The partition whose replicas have the fewest workers limits
// them.
std::vector<Cell> plan_cells(uint32_t partition_count, std::span<const CellHost> hosts);

// Appends such partitions to those of hosts whose workers would be idle, if `has_room(host, partition)`.
void add_cell_replicas(uint32_t partition_count, std::span<CellHost> hosts,
                       const std::function<bool(uint32_t, uint32_t)>& has_room);

}  // namespace roundtrip
