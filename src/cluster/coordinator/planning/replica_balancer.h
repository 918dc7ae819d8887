// Decides which node keeps which partitions in memory, and changes as little as possible. Pure.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

namespace roundtrip {

struct PartitionDemand {
  uint64_t memory_bytes = 0;
  bool is_loadable = true;
  // The hosts that have its pieces on disk, each once per piece.
  std::vector<size_t> storing_hosts;
};

// Whether a host has room for `partition_count` partitions of `bytes` in all, and for its workers.
using CapacityCheck = std::function<bool(size_t host, uint64_t bytes, uint32_t partition_count)>;

// Updates `partitions_by_host`. In order of priority: every partition has a replica; every partition has two;
// `host_count` hosts have a partition; the replica counts differ by at most one.
void balance_replicas(std::span<const PartitionDemand> partitions, size_t host_count,
                      const CapacityCheck& has_room, std::vector<std::vector<uint32_t>>& partitions_by_host);

}  // namespace roundtrip
