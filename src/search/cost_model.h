// All that a planner knows of the search's costs. The figures are typical of power-law graphs, and another
// graph of the same size can differ by orders of magnitude.
#pragma once

#include <cstdint>

namespace roundtrip {

struct SearchWorkload {
  uint64_t edge_count = 0;  // of the ranked graph
  uint32_t max_length = 0;
  uint32_t partition_count = 1;
  // The share of the edges whose ends are in different partitions.
  double cut_edge_share = 0;
  // Of a worker of the strategy join, or 0 for a small one.
  uint64_t worker_memory_bytes = 0;
};

// Of all nodes together.
struct SearchCost {
  double cpu_seconds = 0;  // on one host, and with the time in which workers wait for each other
  double network_bytes = 0;

  // The times of computing and of sending add up. On small machines the CPU limits the link's rate, and
  // workers that wait for a slower link have little else to compute.
  double estimate_thread_seconds(double link_bytes_per_thread_second) const {
    return cpu_seconds + network_bytes / link_bytes_per_thread_second;
  }
};

// The share of a partition's excess work under `join` that the nodes of other partitions cannot take over.
inline constexpr double kJoinImmovableShare = 0.1;

SearchCost estimate_join_cost(const SearchWorkload& workload);
SearchCost estimate_dfs_cost(const SearchWorkload& workload);

// The single-core time, before the strategy and the partition count are known.
double estimate_search_cpu_seconds(uint64_t edge_count, uint32_t max_length);
// The least time that one task's queries take.
double estimate_task_overhead_seconds(uint32_t partition_count);
// The WorkerContext::memory_bytes below which a worker becomes markedly slower.
uint64_t get_preferred_search_memory_bytes(uint32_t partition_count);

}  // namespace roundtrip
