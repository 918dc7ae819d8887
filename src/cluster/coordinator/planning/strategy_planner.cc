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

constexpr double kReferenceSecondsPerSortedKey = 2e-9;
// Below this time plus the overhead of this many tasks, latency decides, and join has fewer round trips.
constexpr double kDfsSearchSecondsMin = 2;
constexpr double kDfsOverheadTaskCount = 8;
constexpr int kMergedRangeCountMin = 32;
// A cell fills and drains its pipeline once per attempt.
constexpr int kRangesPerCellRange = 2;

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
SearchSlots plan_workers(const PartitionResult& graph, const ClusterShape& cluster, uint32_t group_size) {
  const uint32_t partition_count = graph.layout().partition_count();
  std::vector<uint64_t> partition_bytes(partition_count);
  for (const PieceRecord& piece : graph.pieces())
    partition_bytes[piece.index() % partition_count] += piece.memory_bytes();
  const auto held_count = static_cast<uint32_t>(
      divide_rounding_up(uint64_t{partition_count} * std::min(2U, cluster.node_count), cluster.node_count));
  return plan_search_slots(cluster.thread_count, cluster.work_memory_bytes,
                           held_count * std::ranges::max(partition_bytes), held_count, group_size);
}

// The ranges were planned for single workers, but a cell has one per partition. So has a range of the
// strategy join if the partitions follow communities.
void merge_ranges(uint32_t partition_count, SearchStrategy strategy, SearchPlan& plan) {
  auto& ends = *plan.mutable_range_ends();
  const int count =
      std::min(ends.size(), std::max(ends.size() / static_cast<int>(partition_count), kMergedRangeCountMin) /
                                (strategy == STRATEGY_DFS ? kRangesPerCellRange : 1));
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
  const uint32_t partition_count = layout.partition_count();
  const SearchSlots join_slots = plan_workers(graph, cluster, 1);
  const SearchWorkload workload{layout.edge_count(), spec.max_length(), partition_count,
                                get_cut_edge_share(layout), join_slots.share_bytes};
  // The link speed counts only the time in which the cores wait, so the two times add up.
  const auto estimate_seconds = [&](const SearchCost& cost, uint32_t node_count) {
    return (cost.cpu_seconds / speed.core_speed / cluster.thread_count +
            cost.network_bytes / speed.link_bytes_per_second) /
           node_count;
  };
  const double join_seconds = estimate_seconds(estimate_join_cost(workload), cluster.node_count);
  // Nodes that hold one partition each work only as whole cells.
  const uint32_t idle_node_count =
      cluster.node_count > 2 * partition_count ? cluster.node_count % partition_count : 0;
  const double dfs_seconds =
      estimate_seconds(estimate_dfs_cost(workload), cluster.node_count - idle_node_count);

  StrategyChoice choice;
  std::string reason = fmt::format(
      "{:.0f}% of the edges cross partitions, {} and cores have relative speed {:.1f}, so join should take "
      "{:.0f} s and dfs {:.0f} s",
      100 * workload.cut_edge_share,
      std::isinf(speed.link_bytes_per_second)
          ? "all nodes have one host"
          : fmt::format("links carry {:.0f} MB/s", speed.link_bytes_per_second / 1e6),
      speed.core_speed, join_seconds, dfs_seconds);
  if (join_seconds <
      kDfsSearchSecondsMin + kDfsOverheadTaskCount * estimate_task_overhead_seconds(partition_count)) {
    reason += "; the search is short, and join needs fewer round trips";
  } else if (plan_workers(graph, cluster, partition_count).worker_count <
             std::max(join_slots.worker_count, 1U)) {
    reason += "; the nodes have too little memory for the message buffers of dfs";
  } else if (dfs_seconds < join_seconds) {
    choice.set_strategy(STRATEGY_DFS);
  }
  choice.set_reason(reason);
  return choice;
}

void plan_strategy(const Job& job, ClusterShape cluster, bool has_one_host, JobCheckpoint& part) {
  SearchStrategy strategy = job.get_strategy();
  if (strategy == STRATEGY_AUTO) {
    cluster.node_count = std::max(cluster.node_count, 1U);
    *part.mutable_strategy_choice() =
        select_strategy(job.get_spec(), part.partition(), cluster,
                        {measure_core_speed(),
                         has_one_host ? INFINITY : estimate_link_bytes_per_second(job.record, cluster)});
    strategy = part.strategy_choice().strategy();
  }
  if (job.get_spec().range_count() != 0) return;
  const GraphLayout& layout = part.partition().layout();
  SearchPlan& plan = *part.mutable_partition()->mutable_plan();
  if (strategy == STRATEGY_DFS || layout.follows_communities())
    merge_ranges(layout.partition_count(), strategy, plan);
  if (layout.follows_communities()) align_ranges(layout, plan);
}

}  // namespace roundtrip
