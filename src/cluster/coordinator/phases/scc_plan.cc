#include "cluster/coordinator/phases/scc_plan.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <vector>

#include "base/divider.h"
#include "cluster/coordinator/phases/pipeline_plans.h"
#include "cluster/coordinator/phases/scc_shard_assignment.h"
#include "cluster/memory_plan.h"
#include "scc/scc.h"

namespace roundtrip {
namespace {

// A worker's cost per peer equals that of this many edges.
constexpr double kEdgesPerPeer = 2500;
// Workers are added until each has this multiple of its minimum memory.
constexpr uint64_t kMemoryMargin = 4;

uint32_t select_worker_count(const IngestSummary& graph, const ClusterShape& shape) {
  const auto shard_count = static_cast<uint32_t>(graph.shards_size());
  const uint32_t node_slot_count = get_phase_slot_count(shape.thread_count, shape.work_memory_bytes);
  const uint32_t slot_count = shape.node_count * node_slot_count;
  // With so few shards, one more would double the load of a worker.
  if (shard_count < 2 * slot_count) return shard_count;

  GraphShard totals;
  uint64_t account_count_max = 0;
  for (const GraphShard& shard : graph.shards()) {
    add_shard_sizes(shard, totals);
    account_count_max = std::max(account_count_max, shard.account_count());
  }
  const uint64_t memory_bytes =
      divide_worker_share(shape.work_memory_bytes / node_slot_count, slot_count).program_bytes;
  const uint64_t count_for_memory =
      kMemoryMargin * estimate_scc_memory_bytes(totals) / (memory_bytes + 1) + 1;
  const auto count_for_speed =
      static_cast<uint64_t>(std::sqrt(static_cast<double>(totals.edge_count()) / kEdgesPerPeer));
  const uint64_t worker_count = std::min<uint64_t>(std::max(count_for_memory, count_for_speed), slot_count);
  return can_number_vertices(worker_count, divide_rounding_up(shard_count, worker_count) * account_count_max)
             ? static_cast<uint32_t>(worker_count)
             : shard_count;
}

// Whether every worker has twice the memory that its shards need, and all vertices have a number.
bool can_hold_shards(const IngestSummary& graph, std::span<const std::vector<uint32_t>> shards_by_worker,
                     const ClusterShape& shape) {
  const uint32_t node_slot_count = get_phase_slot_count(shape.thread_count, shape.work_memory_bytes);
  const uint64_t memory_bytes =
      divide_worker_share(shape.work_memory_bytes / node_slot_count, shards_by_worker.size()).program_bytes;
  return std::ranges::all_of(shards_by_worker, [&](const std::vector<uint32_t>& indexes) {
    GraphShard totals;
    for (const uint32_t index : indexes) add_shard_sizes(graph.shards(static_cast<int>(index)), totals);
    return 2 * estimate_scc_memory_bytes(totals) <= memory_bytes &&
           can_number_vertices(shards_by_worker.size(), totals.account_count());
  });
}

std::vector<NodeIndex> list_shard_holders(const CoordinatorContext& context, const GraphShard& shard) {
  std::vector<NodeIndex> holders;
  for (const std::string& address : shard.in_edges().replicas()) {
    if (const std::optional<NodeIndex> node = context.membership.find_node(address)) holders.push_back(*node);
  }
  return holders;
}

}  // namespace

AttemptPlan plan_scc_attempt(const CoordinatorContext& context, const Job& job, const IngestSummary& graph,
                             const Placement& placement) {
  std::vector<std::vector<NodeIndex>> holders_by_shard;
  for (const GraphShard& shard : graph.shards())
    holders_by_shard.push_back(list_shard_holders(context, shard));
  std::vector<std::vector<NodeIndex>> preferred_nodes(
      job.record.memory_fallbacks().needs_large_workers()
          ? std::min(holders_by_shard.size(), placement.get_nodes().size())
          : select_worker_count(graph, placement.get_shape()));
  if (preferred_nodes.size() == holders_by_shard.size()) preferred_nodes = holders_by_shard;
  for (std::vector<NodeIndex>& nodes : preferred_nodes) {
    std::erase_if(nodes,
                  [&](NodeIndex node) { return std::ranges::count(placement.get_nodes(), node) == 0; });
  }

  AttemptPlan plan{.job_id = job.get_id()};
  plan.place_copies = [&placement](NodeIndex node) { return placement.place_copies({&node, 1}, node); };
  plan.assign_workers(context.membership, placement.place_workers(preferred_nodes));
  auto shards_by_worker = assign_shards(holders_by_shard, plan.worker_nodes);
  if (auto balanced =
          rebalance_shards(shards_by_worker, holders_by_shard, plan.worker_nodes, context.node_speeds);
      can_hold_shards(graph, balanced, placement.get_shape()))
    shards_by_worker = std::move(balanced);
  for (size_t worker = 0; worker < shards_by_worker.size(); ++worker) {
    SccRequest& request = *plan.requests[worker].mutable_scc();
    for (const uint32_t index : shards_by_worker[worker])
      (*request.mutable_shards())[index] = graph.shards(static_cast<int>(index));
    if (job.get_spec().has_scc_gather_limit())
      request.set_gather_edge_limit(job.get_spec().scc_gather_limit());
  }
  return plan;
}

bool may_resharding_fit_scc(const IngestSummary& graph, const ClusterShape& shape) {
  if (graph.shards_size() % shape.node_count == 0) return false;
  GraphShard share;
  for (const GraphShard& shard : graph.shards()) add_shard_sizes(shard, share);
  share.set_account_count(share.account_count() / shape.node_count);
  share.set_edge_count(share.edge_count() / shape.node_count);
  share.mutable_accounts()->set_size(share.accounts().size() / shape.node_count);
  return get_scc_memory_bytes_min(share, kReshardingShardsPerSlot) <=
         divide_worker_share(shape.work_memory_bytes, shape.node_count).program_bytes;
}

JobCheckpoint merge_scc_attempt(std::span<const WorkerResult> results) {
  std::map<uint32_t, SccResult> results_by_shard;
  for (const WorkerResult& result : results) {
    results_by_shard.insert(result.scc().shards().begin(), result.scc().shards().end());
  }
  JobCheckpoint part;
  for (auto& [index, result] : results_by_shard) *part.add_components() = std::move(result);
  return part;
}

}  // namespace roundtrip
