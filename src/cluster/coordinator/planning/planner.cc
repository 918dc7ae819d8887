#include "cluster/coordinator/planning/planner.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <ranges>

#include "base/divider.h"
#include "cluster/job_spec.h"
#include "cluster/memory_plan.h"
#include "search/search.h"

namespace roundtrip {
namespace {

constexpr uint64_t kPhaseShareBytesMin = 48 * kMebibyte;

// One worker computes while the other waits for answers or for fsync.
constexpr uint32_t kSearchWorkersPerThread = 2;
// Answers to peers and heap fragmentation grow with the shares of the strategy join, and exceed the process
// overhead of a small node. See journal/roofline.md.
constexpr uint64_t kJoinReserveDivisor = 4;
constexpr uint64_t kJoinReserveBytesMax = 32 * kMebibyte;
// A partition exceeds its even share of the graph by about this part of the graph: the rows of one hub.
constexpr double kHubShare = 0.005;
constexpr double kHubBytesMax = 64.0 * kMebibyte;

constexpr double kCpuSecondsPerNodeMin = 0.05;
// A small, dense graph can take a thousand times its estimate, and is cheap to copy.
constexpr double kSearchNodeCountMin = 32;
// Copying a partition is bound by the receiver's cores, up to the rate of its link.
constexpr double kCopyBytesPerThreadSecond = 100e6;
constexpr double kCopyBytesPerSecondMax = 1e9;
// The extra CPU time, relative to a search in local memory, if every row is remote; and per partition
// queried. See journal/separate-machines.md.
constexpr double kRemoteRowOverhead = 0.5;
constexpr double kOverheadPerPartition = 0.05;
constexpr double kSecondsPerPartition = 0.002;

constexpr uint32_t kRangesPerWorker = 8;
constexpr double kCpuSecondsPerRangeMin = 0.01;

constexpr double kQuantumSeconds = 0.5;
constexpr double kQuantumSecondsMin = 0.1;
constexpr double kQuantumSecondsMax = 20;
// The least that a task's queries take on a one-core machine, and how many times that a usual slice lasts.
constexpr double kTaskSecondsPerPartition = 0.008;
constexpr double kTaskOverheadDivisor = 4;
constexpr double kCommitsPerSecond = 1500;
constexpr double kCommitsPerSecondMax = 4000;
constexpr double kRemainingSlicesMin = 100;

enum class Headroom : uint8_t { kTakeover, kPreferredWorkers, kAllWorkers, kOneWorker };

// Evaluates one partition count.
class PartitionCandidate {
 public:
  PartitionCandidate(const JobSpec& spec, uint64_t graph_bytes, double cpu_seconds,
                     const ClusterShape& cluster, uint32_t partition_count)
      : cluster_(cluster),
        cpu_seconds_(cpu_seconds),
        partition_count_(partition_count),
        group_size_(spec.strategy() == STRATEGY_DFS ? partition_count : 1),
        node_count_(select_search_node_count(cpu_seconds, partition_count, cluster)),
        partitions_per_node_(
            divide_rounding_up(uint64_t{partition_count} * std::min(2U, node_count_), node_count_)),
        partition_bytes_(static_cast<double>(graph_bytes) / partition_count),
        hub_bytes_(
            partition_count == 1 ? 0 : std::min(static_cast<double>(graph_bytes) * kHubShare, kHubBytesMax)) {
  }

  uint64_t get_required_work_memory_bytes(Headroom headroom) const {
    const bool is_preferred = headroom <= Headroom::kPreferredWorkers;
    uint64_t worker_count = group_size_ > 1 ? partitions_per_node_ : 1;
    if (headroom != Headroom::kOneWorker) {
      worker_count = std::max<uint64_t>(worker_count, cluster_.thread_count * kSearchWorkersPerThread);
    }
    const auto get_bytes = [&](uint64_t partition_count, uint64_t program_bytes) {
      return static_cast<uint64_t>(static_cast<double>(partition_count) * partition_bytes_ + hub_bytes_) +
             worker_count * get_worker_share_bytes(program_bytes, group_size_);
    };
    const uint64_t preferred_bytes = get_preferred_search_memory_bytes(partition_count_);
    const uint64_t bytes =
        get_bytes(partitions_per_node_, is_preferred ? preferred_bytes : kSearchMemoryBytesMin);
    // With three replicas or more, a node of another partition switches over instead of holding both.
    const bool needs_takeover =
        headroom == Headroom::kTakeover && node_count_ > 2 && node_count_ < 3 * partition_count_;
    return needs_takeover ? std::max(bytes, get_bytes(partitions_per_node_ + 1, kSearchMemoryBytesMin))
                          : bytes;
  }

  double estimate_seconds() const {
    const double replica_count = static_cast<double>(node_count_) / partition_count_;
    // All replicas of a partition fetch its pieces from one another at once.
    const double load_seconds =
        partition_bytes_ * static_cast<double>(partitions_per_node_) *
        (1 - 1 / std::max(replica_count, 2.0)) /
        std::min(kCopyBytesPerThreadSecond * cluster_.thread_count, kCopyBytesPerSecondMax);
    const double remote_share = 1 - static_cast<double>(partitions_per_node_) / partition_count_;
    // The partitions with the fewest replicas answer the most queries per node.
    const double imbalance = replica_count < 2 ? 1 : replica_count / std::floor(replica_count);
    const double overhead =
        kRemoteRowOverhead * remote_share * imbalance + kOverheadPerPartition * partition_count_;
    return load_seconds + kSecondsPerPartition * partition_count_ +
           cpu_seconds_ * (1 + overhead) / (node_count_ * cluster_.thread_count);
  }

 private:
  const ClusterShape& cluster_;
  double cpu_seconds_;
  uint32_t partition_count_;
  uint32_t group_size_;
  uint32_t node_count_;
  uint64_t partitions_per_node_;
  double partition_bytes_;
  double hub_bytes_;
};

auto list_partition_counts(const JobSpec& spec, const ClusterShape& cluster) {
  const uint32_t first_count = std::max(spec.partition_count(), 1U);
  // More than one partition per node and replica only evens out the memory.
  const uint32_t last_count =
      spec.partition_count() != 0 ? first_count : std::min(cluster.node_count, kPartitionCountMax);
  return std::views::iota(first_count, last_count + 1);
}

uint32_t select_partition_count(const JobSpec& spec, uint64_t graph_bytes, double cpu_seconds,
                                const ClusterShape& cluster) {
  for (const Headroom headroom :
       {Headroom::kTakeover, Headroom::kPreferredWorkers, Headroom::kAllWorkers, Headroom::kOneWorker}) {
    std::optional<std::pair<double, uint32_t>> best;
    for (const uint32_t count : list_partition_counts(spec, cluster)) {
      const PartitionCandidate candidate(spec, graph_bytes, cpu_seconds, cluster, count);
      if (candidate.get_required_work_memory_bytes(headroom) > cluster.work_memory_bytes) continue;
      const std::pair cost(candidate.estimate_seconds(), count);
      if (!best || cost < *best) best = cost;
    }
    if (best) return best->second;
  }
  throw Error(
      ErrorCode::kOutOfMemory, "the ranked graph takes {} MiB per replica, which does not fit {} nodes{}",
      divide_rounding_up(graph_bytes, kMebibyte), cluster.node_count,
      spec.partition_count() != 0 ? fmt::format(" with --partitions {}", spec.partition_count()) : "");
}

}  // namespace

uint32_t get_phase_slot_count(uint32_t thread_count, uint64_t work_memory_bytes) {
  return std::clamp<uint64_t>(work_memory_bytes / kPhaseShareBytesMin, 1, thread_count);
}

uint32_t select_search_node_count(double cpu_seconds, uint32_t partition_count, const ClusterShape& cluster) {
  const double node_count =
      std::max({cpu_seconds / kCpuSecondsPerNodeMin, 2.0 * partition_count, kSearchNodeCountMin});
  return static_cast<uint32_t>(std::min<double>(node_count, cluster.node_count));
}

SearchSlots plan_search_slots(uint32_t thread_count, uint64_t work_memory_bytes, uint64_t partition_bytes,
                              uint32_t partition_count, uint32_t group_size) {
  const uint64_t free_bytes = work_memory_bytes - std::min(partition_bytes, work_memory_bytes);
  // A cell has one worker per partition, so one node may have to run several of a group.
  const uint32_t worker_count_min = group_size > 1 ? std::max(partition_count, 1U) : 1;
  const uint64_t share_bytes_min = get_worker_share_bytes(kSearchMemoryBytesMin, group_size);
  const uint64_t worker_count = std::min<uint64_t>(
      std::max(thread_count * kSearchWorkersPerThread, worker_count_min), free_bytes / share_bytes_min);
  if (worker_count < worker_count_min) return {};
  const uint64_t reserved_bytes =
      group_size > 1 ? 0 : std::min(free_bytes / kJoinReserveDivisor, kJoinReserveBytesMax);
  return {static_cast<uint32_t>(worker_count),
          std::clamp((free_bytes - reserved_bytes) / worker_count, share_bytes_min,
                     get_worker_share_bytes(kSearchMemoryBytesMax, group_size))};
}

uint64_t find_search_work_memory_bytes_min(const JobSpec& spec, uint64_t graph_bytes, uint64_t edge_count,
                                           const ClusterShape& cluster) {
  const double cpu_seconds = estimate_search_cpu_seconds(edge_count, spec.max_length());
  uint64_t bytes = UINT64_MAX;
  for (const uint32_t count : list_partition_counts(spec, cluster)) {
    const PartitionCandidate candidate(spec, graph_bytes, cpu_seconds, cluster, count);
    bytes = std::min(bytes, candidate.get_required_work_memory_bytes(Headroom::kOneWorker));
  }
  return bytes;
}

SearchShape plan_search(const JobSpec& spec, uint64_t graph_bytes, uint64_t edge_count,
                        const ClusterShape& cluster) {
  const double cpu_seconds = estimate_search_cpu_seconds(edge_count, spec.max_length());
  const uint32_t partition_count = select_partition_count(spec, graph_bytes, cpu_seconds, cluster);
  const uint64_t worker_count = uint64_t{select_search_node_count(cpu_seconds, partition_count, cluster)} *
                                cluster.thread_count * kSearchWorkersPerThread;
  // A short search on many nodes would otherwise wait for the coordinator, or send mostly tiny queries.
  const auto workers = static_cast<double>(worker_count);
  const double affordable_count =
      cpu_seconds * std::min(kCommitsPerSecond * kSearchWorkersPerThread / workers,
                             1 / estimate_task_overhead_seconds(partition_count));
  const double range_count_max =
      std::min<double>(std::clamp(affordable_count, workers, workers * kRangesPerWorker), kRangeCountMax);
  return {partition_count,
          static_cast<uint32_t>(std::clamp(cpu_seconds / kCpuSecondsPerRangeMin, 1.0, range_count_max))};
}

double select_quantum_seconds(uint64_t worker_count, uint32_t partition_count, uint64_t pending_task_count,
                              double remaining_seconds) {
  const auto workers = static_cast<double>(worker_count);
  const double query_seconds = kTaskSecondsPerPartition * partition_count;
  if (pending_task_count < worker_count)
    return std::max({kQuantumSecondsMin, query_seconds, workers / kCommitsPerSecondMax});
  return std::max({kQuantumSeconds, kTaskOverheadDivisor * query_seconds, workers / kCommitsPerSecond,
                   std::min(remaining_seconds / kRemainingSlicesMin, kQuantumSecondsMax)});
}

}  // namespace roundtrip
