// What a job that has run out of memory needs.
#pragma once

#include "cluster/coordinator/planning/planner.h"
#include "cluster/records.pb.h"

namespace roundtrip {

// The memory of the ranked graph.
struct GraphSizes {
  uint64_t graph_bytes = 0;
  // By how much the partitions of one node may exceed those of another, for example by a hub's rows.
  uint64_t skew_bytes = 0;
};

// From the totals of ingest and of the SCC phase, and from earlier partitions that did not fit.
GraphSizes estimate_graph_sizes(const JobCheckpoint& checkpoint, const MemoryFallbacks& fallbacks);
GraphSizes measure_graph_sizes(const PartitionResult& partition, uint32_t node_count);
// The work memory per node in which the partitions of `checkpoint` fit, however they are assigned.
uint64_t find_partition_memory_bytes(const JobCheckpoint& checkpoint, const ClusterShape& cluster);

// False if the SCC phase has shown that the ranked graph cannot fit, however the input is sharded.
bool may_search_fit(const JobCheckpoint& checkpoint, const MemoryFallbacks& fallbacks,
                    const ClusterShape& cluster);

// A value of --node-memory with which all phases fit, with one shard per node. Quantities that no phase has
// measured yet are replaced by upper estimates.
uint64_t find_sufficient_node_memory_bytes(const JobCheckpoint& checkpoint, const MemoryFallbacks& fallbacks,
                                           const ClusterShape& cluster);

}  // namespace roundtrip
