// Divides the workers of a cluster into cells of the strategy dfs, each with one worker per partition. Pure.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

namespace roundtrip {

struct CellHost {
  std::vector<uint32_t> partitions;  // in its memory
  uint32_t worker_count = 0;         // that it contributes to the total
  uint32_t spare_worker_count = 0;   // that it can take over from slower hosts
  double speed = 1;                  // relative to that of a typical host
};

struct CellPlan {
  size_t cell_count = 0;
  // By partition: one host for each cell.
  std::vector<std::vector<uint32_t>> hosts;
};

// Plans as many cells as the hosts have workers for, and minimizes the highest load of a host, at whose pace
// all its cells advance.
CellPlan plan_cells(uint32_t partition_count, std::span<const CellHost> hosts);

// If a few partitions' replicas limit the cells or their pace, appends those partitions to the `partitions`
// of less loaded hosts for which `has_room(host, partition)` holds.
void add_cell_replicas(uint32_t partition_count, std::span<CellHost> hosts,
                       const std::function<bool(uint32_t, uint32_t)>& has_room);

}  // namespace roundtrip
