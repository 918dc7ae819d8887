#include "scc/scc.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <future>

#include "base/compute_pool.h"
#include "graph/component_ids.h"
#include "graph/digest.h"
#include "results/component_table.h"
#include "scc/decomposition.h"
#include "scc/labeling.h"

namespace roundtrip {
namespace {

// What the output needs to know of the input edges, by local index.
struct EdgeSummary {
  Array<uint32_t> in_degrees;
  std::vector<bool> has_self_loop;
};

Adjacency load_edges(const SccWorker& worker, const ShardLayout& layout, EdgeSummary& summary) {
  summary = {Array<uint32_t>(worker.row_count), std::vector<bool>(worker.row_count)};
  Adjacency in_edges = layout.load_in_edges(worker.context.blobs, summary.has_self_loop);
  in_edges.offsets.push_back(in_edges.offsets.back());  // the proxy's row
  for (uint32_t index = 0; index < worker.row_count; ++index)
    summary.in_degrees[index] = in_edges.get_degree(index);
  return in_edges;
}

uint64_t compute_component_digest(const AccountList& accounts, const ShardComponents& components) {
  Array<uint64_t> label_digests(components.labels.size());
  for (size_t i = 0; i < label_digests.size(); ++i) label_digests[i] = digest_account(components.labels[i]);
  uint64_t digest = 0;
  for (size_t index = 0; index < accounts.size(); ++index) {
    const uint64_t account_digest = digest_account(accounts[index]);
    const uint32_t component = components.component_indexes[index];
    digest += digest_edge(account_digest,
                          component == kSingletonComponent ? account_digest : label_digests[component]);
  }
  return digest;
}

Array<ComponentId> make_component_ids(const SccWorker& worker, const LocalShard& local,
                                      const AccountList& accounts, const ShardComponents& components,
                                      const EdgeSummary& edges, ComponentTotals& totals) {
  uint64_t text_bytes = 0;
  Array<ComponentId> ids(local.select_values(worker.representatives));
  for (size_t i = 0; i < ids.size(); ++i) {
    const size_t index = local.first_index + i;
    if (components.component_indexes[i] == kSingletonComponent && !edges.has_self_loop[index]) {
      ids[i] = kAcyclicComponent;
    } else {
      totals.set_cyclic_vertex_count(totals.cyclic_vertex_count() + 1);
      totals.set_cyclic_edge_count(totals.cyclic_edge_count() + edges.in_degrees[index]);
      if (!accounts[i].is_integer()) text_bytes += accounts[i].get_non_integer().size();
    }
  }
  totals.set_cyclic_text_bytes(text_bytes);
  return ids;
}

// Finishes blobs in the background, so that their syncs overlap each other and the work on the next shards.
class PendingBlobs {
 public:
  void start_finishing(std::unique_ptr<BlobWriter> writer, BlobRef& blob) {
    wait_for_blobs(kCountMax - 1);
    futures_.push_back(
        std::async(std::launch::async, [writer = std::move(writer), &blob] { blob = writer->finish(); }));
  }
  void wait_for_blobs(size_t remaining_count = 0) {
    for (; futures_.size() > remaining_count; futures_.pop_front()) {
      const ComputePool::BlockingScope blocking_scope;
      futures_.front().get();
    }
  }

 private:
  static constexpr size_t kCountMax = 8;

  std::deque<std::future<void>> futures_;
};

void write_shard_result(const SccWorker& worker, const LocalShard& local, const AccountList& accounts,
                        const ShardComponents& components, const EdgeSummary& edges,
                        PendingBlobs& pending_blobs, SccResult& result) {
  // Both blobs replicate while the digest is computed.
  BlobAccess& blobs = worker.context.blobs;
  ComponentTotals& totals = *result.mutable_totals();
  auto id_writer =
      blobs.create_blob(fmt::format("component-ids-{}", local.shard_index), BlobLifetime::kTemporary);
  write_component_ids(make_component_ids(worker, local, accounts, components, edges, totals), *id_writer);
  auto table_writer = blobs.create_blob(fmt::format("components-{}", local.shard_index));
  write_component_table(accounts, components.component_indexes, components.labels, components.sizes,
                        *table_writer);
  totals.set_account_count(accounts.size());
  totals.set_component_digest(compute_component_digest(accounts, components));
  pending_blobs.start_finishing(std::move(id_writer), *result.mutable_component_ids());
  pending_blobs.start_finishing(std::move(table_writer), *result.mutable_component_table());
}

}  // namespace

SccWorkerResult run_scc(WorkerContext& context, const SccRequest& request) {
  const ShardLayout layout(context.exchange, request);
  SccWorker worker(context, layout);
  Checkpointer checkpointer(worker, layout, request);
  EdgeSummary edges;
  Adjacency in_edges = load_edges(worker, layout, edges);
  worker.finish_step("load");
  context.counters.progress = 0.1;
  find_representatives(worker, request, checkpointer, std::move(in_edges));

  const std::vector<LocalShard>& shards = layout.get_local_shards();
  SccWorkerResult result;
  auto& results = *result.mutable_shards();
  for (const LocalShard& local : shards) results.try_emplace(local.shard_index);
  ComponentLabeler labeler(worker, layout, results[shards.at(0).shard_index]);
  worker.finish_step("label");
  context.counters.progress = 0.9;
  PendingBlobs pending_blobs;
  for (const LocalShard& local : shards) {
    context.throw_if_cancelled();
    write_shard_result(worker, local, load_accounts(context.blobs, local.shard), labeler.read_next_shard(),
                       edges, pending_blobs, results.at(local.shard_index));
  }
  worker.finish_step("write");
  pending_blobs.wait_for_blobs();
  worker.finish_step("sync");
  spdlog::info("scc_worker_finished worker={} shard_count={}{}", worker.worker_index, shards.size(),
               worker.step_seconds);
  context.counters.progress = 1;
  return result;
}

void add_shard_sizes(const GraphShard& shard, GraphShard& totals) {
  totals.set_account_count(totals.account_count() + shard.account_count());
  totals.set_edge_count(totals.edge_count() + shard.edge_count());
  totals.mutable_accounts()->set_size(totals.accounts().size() + shard.accounts().size());
}

ComponentTotals merge_scc_results(std::span<const SccResult> results) {
  ComponentTotals sum;
  for (const SccResult& result : results) {
    const ComponentTotals& part = result.totals();
    sum.set_account_count(sum.account_count() + part.account_count());
    sum.set_component_count(sum.component_count() + part.component_count());
    sum.set_largest_component_size(std::max(sum.largest_component_size(), part.largest_component_size()));
    sum.set_component_digest(sum.component_digest() + part.component_digest());
    sum.set_cyclic_vertex_count(sum.cyclic_vertex_count() + part.cyclic_vertex_count());
    sum.set_cyclic_edge_count(sum.cyclic_edge_count() + part.cyclic_edge_count());
    if (part.has_cyclic_text_bytes())
      sum.set_cyclic_text_bytes(sum.cyclic_text_bytes() + part.cyclic_text_bytes());
  }
  return sum;
}

}  // namespace roundtrip
