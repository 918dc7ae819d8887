#include "cluster/coordinator/planning/memory_advice.h"

#include <algorithm>
#include <vector>

#include "cluster/memory_plan.h"
#include "ingest/plan.h"
#include "partition/partition_stages.h"
#include "scc/scc.h"

namespace roundtrip {
namespace {

// Hashing gives a shard up to one part in this many more than its even share.
constexpr uint64_t kImbalanceDivisor = 8;
// The fullest shard is taken to own this many accounts that are adjacent to every other.
constexpr uint64_t kHubCount = 2;
// If the estimates say that the failed job fits, they have missed a skew.
constexpr uint64_t kUnexplainedFailureFactor = 2;

// The whole graph as one shard. Before ingest, every row may have two new accounts.
GraphShard measure_graph(const JobCheckpoint& checkpoint) {
  GraphShard graph;
  uint64_t account_bytes = 0;
  if (checkpoint.has_ingest()) {
    graph.set_edge_count(checkpoint.ingest().edge_count());
    graph.set_account_count(checkpoint.ingest().account_count());
    for (const GraphShard& shard : checkpoint.ingest().shards()) account_bytes += shard.accounts().size();
  } else {
    graph.set_edge_count(estimate_row_count(checkpoint.input()));
    graph.set_account_count(2 * graph.edge_count());
    for (const FrozenFile& file : checkpoint.input().files()) account_bytes += file.size();
  }
  graph.mutable_accounts()->set_size(account_bytes);
  return graph;
}

uint64_t find_phase_memory_bytes(const GraphShard& graph, uint32_t node_count) {
  const auto get_share = [node_count](uint64_t total) {
    return (total + total / kImbalanceDivisor) / node_count;
  };
  GraphShard shard;
  shard.set_account_count(get_share(graph.account_count()));
  shard.set_edge_count(
      std::min(get_share(graph.edge_count()) + kHubCount * graph.account_count(), graph.edge_count()));
  shard.mutable_accounts()->set_size(get_share(graph.accounts().size()));
  return get_worker_share_bytes(
      std::max(estimate_scc_memory_bytes(shard), estimate_partition_memory_bytes(shard)), node_count);
}

// Before the SCC phase, the whole graph may be cyclic.
uint64_t find_search_memory_bytes(const JobCheckpoint& checkpoint, const ClusterShape& cluster) {
  const GraphShard graph = measure_graph(checkpoint);
  ComponentTotals totals;
  if (checkpoint.components().empty()) {
    totals.set_account_count(graph.account_count());
    totals.set_cyclic_vertex_count(std::min<uint64_t>(graph.account_count(), UINT32_MAX));
    totals.set_cyclic_edge_count(graph.edge_count());
  } else {
    totals = merge_scc_results(std::vector(checkpoint.components().begin(), checkpoint.components().end()));
  }
  JobSpec spec = checkpoint.spec();
  if (checkpoint.has_partition()) spec.set_partition_count(checkpoint.partition().layout().partition_count());
  return find_search_work_memory_bytes_min(spec, estimate_ranked_graph_bytes({&graph, 1}, totals),
                                           totals.cyclic_edge_count(), cluster);
}

}  // namespace

bool may_search_fit(const JobCheckpoint& checkpoint, const ClusterShape& cluster) {
  return checkpoint.components().empty() ||
         find_search_memory_bytes(checkpoint, cluster) <= cluster.work_memory_bytes;
}

uint64_t find_sufficient_node_memory_bytes(const JobCheckpoint& checkpoint, const ClusterShape& cluster) {
  const uint64_t bytes = std::max(find_phase_memory_bytes(measure_graph(checkpoint), cluster.node_count),
                                  find_search_memory_bytes(checkpoint, cluster));
  return find_node_memory_bytes(
      bytes > cluster.work_memory_bytes ? bytes : kUnexplainedFailureFactor * cluster.work_memory_bytes);
}

}  // namespace roundtrip
