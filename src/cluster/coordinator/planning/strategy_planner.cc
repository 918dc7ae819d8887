#include "cluster/coordinator/planning/strategy_planner.h"

#include <algorithm>
#include <cmath>

#include "base/clock.h"
#include "base/divider.h"
#include "base/hash.h"
#include "base/sort.h"
#include "search/search.h"

namespace roundtrip {
namespace {

// Per edge of the ranked graph, at length 6.
struct StrategyCost {
  double cpu_seconds;   // without the network
  double remote_bytes;  // if every row or every edge were remote
};
constexpr StrategyCost kJoinCost{0.5e-6, 170};
// The workers of a cell wait for each other.
constexpr double kCellUtilization = 0.6;
constexpr StrategyCost kDfsCost{1.2e-6 / kCellUtilization, 170};
// The largest cell to which kDfsCost is assumed to apply.
constexpr uint32_t kDfsPartitionCountMax = 16;
constexpr double kLoopbackBytesPerSecond = 2e9;  // per thread
constexpr double kCpuSecondsPerByte = 2e-9;
constexpr double kReferenceSecondsPerSortedKey = 2e-9;
// Below this, latency decides, and join has fewer round trips.
constexpr double kDfsSearchSecondsMin = 2;
constexpr int kCellRangeCountMin = 32;

// Takes about a millisecond.
double measure_core_speed() {
  Array<uint32_t> keys(size_t{1} << 16);
  double seconds = INFINITY;
  for (uint64_t repetition = 0; repetition < 5; ++repetition) {
    for (size_t i = 0; i < keys.size(); ++i) keys[i] = static_cast<uint32_t>(mix_bits(repetition << 32 | i));
    const double start_time = get_monotonic_seconds();
    sort_keys(keys);
    seconds = std::min(seconds, get_monotonic_seconds() - start_time);
  }
  return kReferenceSecondsPerSortedKey * static_cast<double>(keys.size()) / seconds;
}

// Other waits than for the link lower a phase's rate, so the faster of those that move the whole graph
// counts.
double estimate_link_bytes_per_second(const JobRecord& record, const ClusterShape& cluster) {
  return std::max(estimate_link_bytes_per_second(record.phase_costs(PHASE_INGEST), cluster),
                  estimate_link_bytes_per_second(record.phase_costs(PHASE_PARTITION), cluster));
}

// The workers that a node can host in groups of `group_size`.
uint32_t count_workers(const PartitionResult& graph, const ClusterShape& cluster, uint32_t group_size) {
  const uint32_t partition_count = graph.layout().partition_count();
  std::vector<uint64_t> partition_bytes(partition_count);
  for (const PieceRecord& piece : graph.pieces())
    partition_bytes[piece.index() % partition_count] += piece.memory_bytes();
  const auto held_count = static_cast<uint32_t>(
      divide_rounding_up(uint64_t{partition_count} * std::min(2U, cluster.node_count), cluster.node_count));
  return plan_search_slots(cluster.thread_count, cluster.work_memory_bytes,
                           held_count * std::ranges::max(partition_bytes), held_count, group_size)
      .worker_count;
}

// The ranges were planned for single workers, but a cell has one per partition. So has a range of the
// strategy join if the partitions follow communities.
void merge_ranges(uint32_t partition_count, SearchPlan& plan) {
  auto& ends = *plan.mutable_range_ends();
  const int count =
      std::max(ends.size() / static_cast<int>(partition_count), std::min(ends.size(), kCellRangeCountMin));
  for (int index = 0; index < count; ++index)
    ends[index] = ends[static_cast<int>(int64_t{ends.size()} * (index + 1) / count - 1)];
  ends.Truncate(count);
}

// Gives each range a start vertex in every partition, so that all partitions begin with their heaviest.
void align_ranges(const GraphLayout& layout, SearchPlan& plan) {
  auto& ends = *plan.mutable_range_ends();
  const uint32_t count = layout.partition_count();
  for (uint32_t& end : ends) end = std::min(divide_rounding_up(end, count) * count, layout.vertex_count());
  ends.erase(std::unique(ends.begin(), ends.end()), ends.end());
}

}  // namespace

StrategyChoice select_strategy(const JobSpec& spec, const PartitionResult& graph, const ClusterShape& cluster,
                               const ClusterSpeed& speed) {
  const GraphLayout& layout = graph.layout();
  const double edges_per_node = estimate_search_cpu_seconds(layout.edge_count(), spec.max_length()) /
                                estimate_search_cpu_seconds(1, 6) / cluster.node_count;
  const auto estimate_seconds = [&](const StrategyCost& cost, double remote_share) {
    const double bytes = cost.remote_bytes * remote_share;
    const double cpu_seconds =
        (cost.cpu_seconds + kCpuSecondsPerByte * bytes) / speed.core_speed / cluster.thread_count;
    return edges_per_node *
           std::hypot(cpu_seconds, bytes / speed.link_bytes_per_second);  // They overlap in part.
  };
  // dfs pays for the edges that are cut. join pays for a row if one of about two edges before it is.
  const double cut_share = get_cut_edge_share(layout);
  const double dfs_seconds = estimate_seconds(kDfsCost, cut_share);
  const double join_seconds =
      estimate_seconds(kJoinCost, std::min(cut_share * (2 - cut_share), 1 - 1.0 / layout.partition_count()));

  StrategyChoice choice;
  if (edges_per_node * kDfsCost.cpu_seconds / cluster.thread_count < kDfsSearchSecondsMin) {
    choice.set_reason("the search is short, and join needs fewer round trips");
  } else if (layout.partition_count() > kDfsPartitionCountMax) {
    choice.set_reason(fmt::format("the cost of dfs is unknown above {} partitions", kDfsPartitionCountMax));
  } else if (count_workers(graph, cluster, layout.partition_count()) < count_workers(graph, cluster, 1)) {
    choice.set_reason("the nodes have too little memory for the message buffers of dfs");
  } else {
    choice.set_strategy(dfs_seconds < join_seconds ? STRATEGY_DFS : STRATEGY_JOIN);
    choice.set_reason(fmt::format(
        "{:.0f}% of the edges cross partitions, links carry {:.0f} MB/s and cores have relative speed "
        "{:.1f}, so join should take {:.0f} s and dfs {:.0f} s",
        100 * cut_share, speed.link_bytes_per_second / 1e6, speed.core_speed, join_seconds, dfs_seconds));
  }
  return choice;
}

void plan_strategy(const Job& job, ClusterShape cluster, bool has_one_host, JobCheckpoint& part) {
  SearchStrategy strategy = job.get_strategy();
  if (strategy == STRATEGY_AUTO) {
    cluster.node_count = std::max(cluster.node_count, 1U);
    *part.mutable_strategy_choice() = select_strategy(
        job.get_spec(), part.partition(), cluster,
        {measure_core_speed(), has_one_host ? kLoopbackBytesPerSecond * cluster.thread_count
                                            : estimate_link_bytes_per_second(job.record, cluster)});
    strategy = part.strategy_choice().strategy();
  }
  if (job.get_spec().range_count() != 0) return;
  const GraphLayout& layout = part.partition().layout();
  SearchPlan& plan = *part.mutable_partition()->mutable_plan();
  if (strategy == STRATEGY_DFS || layout.follows_communities()) merge_ranges(layout.partition_count(), plan);
  if (layout.follows_communities()) align_ranges(layout, plan);
}

}  // namespace roundtrip
