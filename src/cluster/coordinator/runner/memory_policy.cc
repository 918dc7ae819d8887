#include "cluster/coordinator/runner/memory_policy.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/coordinator/phases/pipeline_plans.h"
#include "cluster/coordinator/phases/scc_plan.h"
#include "cluster/coordinator/planning/memory_advice.h"
#include "cluster/coordinator/planning/node_selection.h"
#include "cluster/coordinator/search/partition_assigner.h"
#include "cluster/memory_plan.h"
#include "ingest/row_estimator.h"

namespace roundtrip {
namespace {

// The first may have begun while a node was down.
constexpr unsigned kUnexplainedStallCountMax = 2;
// Of the ranked graph in memory. It is used until ingest has counted the accounts and edges.
constexpr uint64_t kTypicalGraphBytesPerRow = 8;

}  // namespace

MemoryPolicy::MemoryPolicy(CoordinatorContext& context, Job& job) : context_(context), job_(job) {
  context.membership.set_node_memory_bytes_min(job.record.memory_fallbacks().node_memory_bytes_min());
  if (job.record.memory_fallbacks().graph_bytes() != 0) run_node_count_min_ = 0;
}

MemoryPolicy::~MemoryPolicy() { context_.membership.set_node_memory_bytes_min(0); }

void MemoryPolicy::record_partition_run() {
  if (job_.record.phase() == PHASE_PARTITION && job_.record.has_pipeline_run())
    run_node_count_min_ = std::min(run_node_count_min_, job_.record.pipeline_run().node_count());
}

// Whether a job fits must not depend on the thread count, or on the nodes that were up during its ingest. So
// it fails for memory only after a try with many small shards.
bool MemoryPolicy::try_next_fallback(JobPhase failed_phase, const Error& error) {
  if (context_.optional_exclusions.try_lift_exclusions()) return true;
  if (context_.membership.list_work_nodes().empty()) return false;
  if (try_select_large_nodes() || try_clear_measured_sizes()) return true;
  if (!job_.record.memory_fallbacks().needs_large_workers()) {
    job_.record.mutable_memory_fallbacks()->set_needs_large_workers(true);
    context_.jobs.commit_memory_fallbacks(job_);
    if (failed_phase == PHASE_SCC) return true;
  }
  return failed_phase == PHASE_SEARCH ? try_fall_back_to_join() : try_start_resharding(failed_phase, error);
}

// A node needs one dfs worker for each of its partitions, but only one join worker. The change is permanent:
// join runs every task of dfs, but dfs cannot run a task with a start_stride.
bool MemoryPolicy::try_fall_back_to_join() {
  if (job_.get_spec().strategy() != STRATEGY_AUTO || job_.get_strategy() != STRATEGY_DFS ||
      job_.ledger.get_open_tasks().empty()) {
    return false;
  }
  Job preview{.record = job_.record, .checkpoint = job_.checkpoint};
  StrategyChoice& choice = *preview.checkpoint.mutable_strategy_choice();
  choice.set_strategy(STRATEGY_JOIN);
  choice.set_reason("the planner chose dfs, but the usable nodes had too little memory for its workers");
  if (!PartitionAssigner(context_, preview).can_assign_all_partitions(context_.membership.list_work_nodes()))
    return false;
  spdlog::warn("strategy_changed job={} strategy=join", job_.get_spec().name());
  context_.jobs.replace_checkpoint(job_, std::move(preview.checkpoint));
  return true;
}

// The phases take every node to be as small as the smallest, so a cluster can hold more without its smallest
// nodes. Returns false if the present selection is the best.
bool MemoryPolicy::try_select_large_nodes() {
  Membership& membership = context_.membership;
  const auto get_memory_bytes = [&](NodeIndex node) { return membership[node].get_info().memory_bytes(); };
  std::vector<NodeIndex> nodes = membership.list_usable_nodes();
  std::ranges::sort(nodes, std::greater(), get_memory_bytes);
  const auto get_capacity = [&](size_t count) {
    return count * get_work_memory_bytes(get_memory_bytes(nodes[count - 1]));
  };
  size_t kept_count = nodes.size();
  for (size_t count = nodes.size(); count >= context_.copy_count && 2 * count >= nodes.size(); --count) {
    if (get_capacity(count) > get_capacity(kept_count)) kept_count = count;
  }
  return try_commit_node_selection(kept_count == nodes.size() ? 0 : get_memory_bytes(nodes[kept_count - 1]));
}

// Node-local files are read where they are, with the task size of the plan, so their ingest plans for all
// nodes.
void MemoryPolicy::omit_small_nodes() {
  const JobRecord& record = job_.record;
  const JobCheckpoint& checkpoint = job_.checkpoint;
  if (std::exchange(selection_phase_, record.phase()) == record.phase() || record.has_pipeline_run() ||
      record.memory_fallbacks().node_memory_bytes_min() != 0 ||
      (job_.get_spec().input().node_local() && !checkpoint.has_ingest())) {
    return;
  }
  const Placement placement(context_.membership, context_.copy_count);
  std::vector<NodeInfo> nodes;
  for (const NodeIndex node : placement.get_nodes()) nodes.push_back(context_.membership[node].get_info());
  const uint64_t edge_count =
      !checkpoint.components().empty() ? get_component_totals(checkpoint).cyclic_edge_count()
      : checkpoint.has_ingest() ? checkpoint.ingest().edge_count()
                                : RowEstimator(checkpoint.input()).estimate_row_count(checkpoint.input());
  const uint64_t graph_bytes = checkpoint.has_ingest()
                                   ? estimate_graph_sizes(checkpoint, record.memory_fallbacks()).graph_bytes
                                   : edge_count * kTypicalGraphBytesPerRow;
  try_commit_node_selection(select_node_memory_bytes_min(
      job_.get_spec(), graph_bytes, edge_count, std::move(nodes),
      placement.has_one_host()
          ? INFINITY
          : estimate_link_bytes_per_second(record.phase_costs(PHASE_INGEST), placement.get_shape())));
}

// Returns false if `bytes_min` is the present value, or if the remaining nodes could not store enough copies.
bool MemoryPolicy::try_commit_node_selection(uint64_t bytes_min) {
  if (bytes_min == job_.record.memory_fallbacks().node_memory_bytes_min()) return false;
  Membership& membership = context_.membership;
  std::set<NodeIndex> small_nodes;
  for (const NodeIndex node : membership.list_usable_nodes()) {
    if (membership[node].get_info().memory_bytes() < bytes_min) small_nodes.insert(node);
  }
  if (!Placement(membership, context_.copy_count, small_nodes).find_copy_shortage().empty()) return false;
  commit_node_memory_bytes_min(bytes_min);
  for (const NodeIndex node : small_nodes)
    membership.record_warning(node, "it has too little memory to take part in the running job");
  return true;
}

// The planner takes measured sizes as a worst case. Those of a run on fewer nodes may therefore refuse a job
// whose first plan for the present nodes would have fitted.
bool MemoryPolicy::try_clear_measured_sizes() {
  MemoryFallbacks& fallbacks = *job_.record.mutable_memory_fallbacks();
  const ClusterShape shape = Placement(context_.membership, context_.copy_count).get_shape();
  if (job_.record.phase() != PHASE_PARTITION || fallbacks.graph_bytes() == 0 ||
      run_node_count_min_ >= shape.node_count || may_search_fit(job_.checkpoint, fallbacks, shape)) {
    return false;
  }
  spdlog::warn("measured_sizes_cleared job={} node_count={}", job_.get_spec().name(), shape.node_count);
  run_node_count_min_ = UINT32_MAX;
  // A stored run must keep its plan.
  context_.jobs.discard_pipeline_run(job_);
  fallbacks.clear_graph_bytes();
  fallbacks.clear_skew_bytes();
  context_.jobs.commit_memory_fallbacks(job_);
  return true;
}

bool MemoryPolicy::try_use_small_nodes() {
  if (job_.record.memory_fallbacks().node_memory_bytes_min() == 0) return false;
  commit_node_memory_bytes_min(0);
  return true;
}

void MemoryPolicy::commit_node_memory_bytes_min(uint64_t bytes) {
  context_.membership.set_node_memory_bytes_min(bytes);
  job_.record.mutable_memory_fallbacks()->set_node_memory_bytes_min(bytes);
  context_.jobs.commit_memory_fallbacks(job_);
}

bool MemoryPolicy::try_start_resharding(JobPhase failed_phase, const Error& error) {
  const JobCheckpoint& checkpoint = job_.checkpoint;
  if (checkpoint.has_partition() || has_resharding_failed_) return false;
  MemoryFallbacks& fallbacks = *job_.record.mutable_memory_fallbacks();
  const ClusterShape shape = Placement(context_.membership, context_.copy_count).get_shape();
  const uint32_t shard_count = get_resharding_count(checkpoint.input(), shape);
  const uint32_t previous_count =
      checkpoint.has_ingest() ? checkpoint.ingest().shards_size() : fallbacks.shard_count();
  const bool may_fit = failed_phase == PHASE_SCC ? may_resharding_fit_scc(checkpoint.ingest(), shape)
                                                 : may_search_fit(checkpoint, fallbacks, shape);
  const uint64_t version = context_.membership.get_version();
  if (previous_count >= shard_count || !may_fit ||
      std::exchange(resharded_membership_version_, version) == version) {
    return false;
  }
  spdlog::warn("resharding_started job={} cause={:?}", job_.get_spec().name(), error.what());
  context_.jobs.discard_pipeline_run(job_);
  fallbacks.set_shard_count(shard_count);
  context_.jobs.commit_memory_fallbacks(job_);
  return true;
}

void MemoryPolicy::cancel_resharding(const Error& cause) {
  if (!job_.needs_resharding()) return;
  // With every node up, node-local input that stays unavailable is gone.
  const bool may_return =
      cause.get_code() == ErrorCode::kUnavailable && (!context_.membership.list_down_addresses().empty() ||
                                                      ++unexplained_stall_count_ < kUnexplainedStallCountMax);
  if (may_return || cause.get_code() == ErrorCode::kDiskFull) {
    resharded_membership_version_ = 0;
  } else if (cause.get_code() != ErrorCode::kOutOfMemory) {
    has_resharding_failed_ = true;
  }
  job_.record.mutable_memory_fallbacks()->clear_shard_count();
  context_.jobs.commit_memory_fallbacks(job_);
}

void MemoryPolicy::fail_job(const Error& error) {
  const ClusterShape shape = Placement(context_.membership, context_.copy_count).get_shape();
  MemoryFallbacks& fallbacks = *job_.record.mutable_memory_fallbacks();
  fallbacks.clear_shard_count();
  fallbacks.clear_needs_large_workers();
  fallbacks.clear_node_memory_bytes_min();
  context_.jobs.change_state(
      job_, JOB_FAILED,
      Error(ErrorCode::kOutOfMemory, "{}; --node-memory {}MiB is enough on {} nodes{}", error.what(),
            find_sufficient_node_memory_bytes(job_.checkpoint, fallbacks, shape) / kMebibyte,
            shape.node_count, job_.checkpoint.has_ingest() ? "" : " even if every row has new accounts"));
}

}  // namespace roundtrip
