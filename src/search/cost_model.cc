#include "search/cost_model.h"

#include <algorithm>
#include <cmath>

#include "search/search.h"

namespace roundtrip {
namespace {

// Costs are per edge of the ranked graph, at this length.
constexpr double kReferenceLength = 6;
constexpr double kGrowthPerHop = 4;
constexpr double kTypicalCpuSeconds = 0.8e-6;
// These fit runs on 22 to 400 virtual machines of two cores. See journal/search-planner.md.
constexpr double kJoinCpuSeconds = 0.5e-6;
constexpr double kDfsCpuSeconds = 1.55e-6;
constexpr double kDfsCpuSecondsPerCutEdge = 3.5e-6;
constexpr double kDfsCpuSecondsPerPartition = 0.014e-6;
// A key takes one more bit if its sender has half the share of the receiver's keys.
constexpr double kDfsBytesPerCutEdge = 125;
constexpr double kDfsBytesPerKeyBit = 8;
// If every row were remote.
constexpr double kRemoteBytes = 170;
constexpr double kCpuSecondsPerByte = 2e-9;
// More partitions mean smaller messages. For a small worker, each beyond this count has that cost. Memory
// beyond a small worker's enlarges the messages, which double with the first kPreferredMemoryBytesMin of it.
constexpr double kFullPacketPartitionCountMax = 5;
constexpr uint64_t kSmallWorkerBytesMax = 128 << 20;
constexpr double kCpuSecondsPerPartition = 0.04e-6;

// On a machine of one core.
constexpr double kTaskSecondsPerPartition = 0.008;

constexpr uint64_t kPreferredMemoryBytesMin = 56 << 20;
// A round sends one query to each partition, so a large cell needs larger batches.
constexpr uint64_t kPreferredMemoryBytesPerPartition = 1536 << 10;

double scale_edge_count(uint64_t edge_count, uint32_t max_length) {
  return static_cast<double>(edge_count) * std::pow(kGrowthPerHop, max_length - kReferenceLength);
}

SearchCost scale_cost(const SearchWorkload& workload, double local_cpu_seconds, double bytes) {
  const double edge_count = scale_edge_count(workload.edge_count, workload.max_length);
  return {edge_count * (local_cpu_seconds + kCpuSecondsPerByte * bytes), edge_count * bytes};
}

}  // namespace

// A row is remote if one of the two or three edges before it is cut.
SearchCost estimate_join_cost(const SearchWorkload& workload) {
  const double partition_count = workload.partition_count;
  const auto spare_bytes = static_cast<double>(std::max(workload.worker_memory_bytes, kSmallWorkerBytesMax) -
                                               kSmallWorkerBytesMax);
  const double equivalent_partition_count = partition_count / (1 + spare_bytes / kPreferredMemoryBytesMin);
  return scale_cost(
      workload,
      kJoinCpuSeconds +
          kCpuSecondsPerPartition * std::max(equivalent_partition_count - kFullPacketPartitionCountMax, 0.0),
      kRemoteBytes * std::min(1 - std::pow(1 - workload.cut_edge_share, 2.5), 1 - 1 / partition_count));
}

SearchCost estimate_dfs_cost(const SearchWorkload& workload) {
  const double cut_share = workload.cut_edge_share;
  const double key_bit_count = cut_share > 0 ? std::log2(workload.partition_count / cut_share) : 0;
  return scale_cost(workload,
                    kDfsCpuSeconds + kDfsCpuSecondsPerCutEdge * cut_share +
                        kDfsCpuSecondsPerPartition * workload.partition_count,
                    cut_share * (kDfsBytesPerCutEdge + kDfsBytesPerKeyBit * key_bit_count));
}

double estimate_search_cpu_seconds(uint64_t edge_count, uint32_t max_length) {
  return scale_edge_count(edge_count, max_length) * kTypicalCpuSeconds;
}

double estimate_task_overhead_seconds(uint32_t partition_count) {
  return kTaskSecondsPerPartition * partition_count;
}

uint64_t get_preferred_search_memory_bytes(uint32_t partition_count) {
  return std::clamp<uint64_t>(kPreferredMemoryBytesPerPartition * partition_count, kPreferredMemoryBytesMin,
                              kSearchMemoryBytesMax);
}

}  // namespace roundtrip
