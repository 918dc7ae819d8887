#include "partition/partition_stages.h"

#include "base/divider.h"
#include "partition/piece_assembly.h"
#include "partition/stage_sequence.h"
#include "partition/transfers/transfer_assembly.h"
#include "partition/transfers/transfer_sizes.h"
#include "partition/vertex_order.h"
#include "scc/scc.h"

namespace roundtrip {
namespace {

// A piece may exceed the mean by one part in this many without running again.
constexpr uint64_t kPieceSlackDivisor = 4;

// Weak ties join communities only up to this share of a partition, so that they can still be packed whole.
constexpr double kWeakPartitionShareMax = 0.5;

// The search of a sparser graph reads too few rows to repay the clustering.
constexpr double kClusteredMeanDegreeMin = 2.5;

// Two row offsets and an account key.
constexpr uint64_t kPieceBytesPerVertex = 16;
// An encoded integer ID takes about this much, and a text its length plus one.
constexpr uint64_t kEncodedIntegerBytes = 4;
// Of a shard's task: the open groups of all destinations, and the rounding of large arrays to huge pages.
constexpr uint64_t kFixedTaskBytes = uint64_t{8} << 20;
// The rank of a source as it was received, in a buffer that has grown, and in its row.
constexpr uint64_t kTaskBytesPerEdge = 10;
// The degrees, a sort key, a run and a partition; or a label and a share of the lists of votes.
constexpr uint64_t kTaskBytesPerVertex = 48;

GraphShard sum_shard_sizes(std::span<const GraphShard> shards) {
  GraphShard graph;
  for (const GraphShard& shard : shards) add_shard_sizes(shard, graph);
  return graph;
}

uint64_t estimate_cyclic_account_bytes(std::span<const GraphShard> shards, const ComponentTotals& totals) {
  if (totals.has_cyclic_text_bytes()) {
    return std::max(totals.cyclic_text_bytes() + totals.cyclic_vertex_count(),
                    kEncodedIntegerBytes * totals.cyclic_vertex_count());
  }
  return totals.cyclic_vertex_count() * divide_rounding_up(sum_shard_sizes(shards).accounts().size(),
                                                           std::max<uint64_t>(totals.account_count(), 1));
}

PartitionParameters make_parameters(const PartitionInput& input, const ComponentTotals& totals) {
  const PartitionOptions& options = input.options;
  PartitionParameters parameters;
  parameters.set_shard_count(input.shards.size());
  parameters.set_sequence_count(select_sequence_count(input.shards.size()));
  const auto get_largest_size = [](const SccResult& result) {
    return result.totals().largest_component_size();
  };
  parameters.set_largest_component_id(
      std::ranges::max_element(input.components, {}, get_largest_size)->largest_component_id());
  GraphLayout& layout = *parameters.mutable_layout();
  uint64_t searched_count = totals.cyclic_edge_count();
  if (input.shards.front().has_transfers()) {
    const ShardTransfers transfers = sum_shard_transfers(input.shards);
    *layout.mutable_transfers() = make_transfer_layout(transfers);
    searched_count = std::min(searched_count, transfers.count());
  }
  if (const std::optional<GraphLayout>& original = options.original_layout) {
    layout.set_partition_count(original->label_partition_count() != 0 ? original->label_partition_count()
                                                                      : original->partition_count());
    layout.set_groups_degrees(original->groups_degrees());
    parameters.set_seeks_communities(original->follows_communities());
  } else {
    layout.set_partition_count(options.community_partition_counts.front());
    layout.set_groups_degrees(true);
    parameters.set_seeks_communities(
        layout.partition_count() > 1 && options.through_accounts.empty() &&
        static_cast<double>(searched_count) >=
            kClusteredMeanDegreeMin * static_cast<double>(totals.cyclic_vertex_count()) &&
        sum_shard_sizes(input.shards).edge_count() >= options.clustered_edge_count_min);
  }
  parameters.set_weak_share_max(
      input.has_first_clustering_version ? 1 : kWeakPartitionShareMax / layout.partition_count());
  return parameters;
}

}  // namespace

uint64_t estimate_partition_memory_bytes(const GraphShard& shard) {
  return kFixedTaskBytes + kTaskBytesPerVertex * shard.account_count() +
         std::max(kTaskBytesPerEdge * shard.edge_count(), shard.accounts().size());
}

uint64_t estimate_ranked_graph_bytes(std::span<const GraphShard> shards, const ComponentTotals& totals,
                                     bool is_time_ordered) {
  const uint64_t edge_count = is_time_ordered ? 0 : totals.cyclic_edge_count();
  return estimate_cyclic_account_bytes(shards, totals) + kPieceBytesPerVertex * totals.cyclic_vertex_count() +
         2 * edge_count * VertexCodec(totals.cyclic_vertex_count()).get_width();
}

StagePlanner make_partition_planner(std::vector<GraphShard> shards, std::vector<SccResult> components,
                                    PartitionOptions options) {
  check_invariant(!shards.empty() && shards.size() == components.size(), "every shard has an SCC result");
  check_invariant(options.partition_count > 0, "there is at least one partition");
  const ComponentTotals totals = merge_scc_results(components);
  const bool is_time_ordered = shards.front().has_transfers();
  const ShardTransfers transfers = sum_shard_transfers(shards);
  const uint64_t edge_count = is_time_ordered ? 0 : totals.cyclic_edge_count();
  const uint64_t record_count =
      is_time_ordered ? totals.cyclic_vertex_count() + 2 * transfers.count() : edge_count;
  uint64_t memory_bytes = estimate_assembly_bytes(totals.cyclic_vertex_count(), edge_count,
                                                  estimate_cyclic_account_bytes(shards, totals)) +
                          estimate_transfer_assembly_bytes(transfers.count(), transfers.detail_bytes());
  memory_bytes += memory_bytes / kPieceSlackDivisor;
  PartitionInput input{std::move(shards), std::move(components), std::move(options)};
  const std::optional<GraphLayout>& original = input.options.original_layout;
  input.has_first_clustering_version = original && original->label_partition_count() == 0;
  input.parameters = make_parameters(input, totals);
  input.piece_count_min = select_task_count(input.options.shape, record_count, memory_bytes);
  input.assembly_bytes = memory_bytes;
  return std::bind_front(plan_partition_stage, std::move(input));
}

PartitionResult merge_partition_stages(std::span<const StageResults> stages) {
  // Only the first task returns ranges and estimates, so merging concatenates nothing twice.
  PartitionResult merged;
  std::vector<uint64_t> account_counts;
  for (const std::string& bytes : stages.back()) {
    const auto result = parse_task_message<PartitionResult>(bytes);
    merged.MergeFrom(result);
    const auto& counts = result.plan().account_count_by_text_size();
    account_counts.resize(std::max<size_t>(account_counts.size(), counts.size()));
    std::ranges::transform(counts, account_counts, account_counts.begin(), std::plus());
  }
  merged.mutable_plan()->mutable_account_count_by_text_size()->Assign(account_counts.begin(),
                                                                      account_counts.end());
  auto& accounts = *merged.mutable_plan()->mutable_heavy_accounts();
  std::ranges::sort(accounts, {}, [](const HeavyAccount& account) {
    return std::pair(~(account.in_degree() * account.out_degree()), account.vertex());
  });
  // The lowest ranks are then not the largest accounts.
  if (merged.plan().has_through()) accounts.Clear();
  while (std::cmp_greater(accounts.size(), kHeavyAccountCountMax)) accounts.RemoveLast();
  merged.mutable_plan()->set_counts_heavy_starts(true);
  return merged;
}

}  // namespace roundtrip
