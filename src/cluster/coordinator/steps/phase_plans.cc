#include "cluster/coordinator/steps/phase_plans.h"

#include <algorithm>

#include "cluster/coordinator/steps/scc_plan.h"
#include "cluster/memory_plan.h"
#include "ingest/plan.h"
#include "partition/partition.h"
#include "scc/scc.h"

namespace roundtrip {
namespace {

template <class Element>
std::vector<Element> copy_to_vector(const google::protobuf::RepeatedPtrField<Element>& elements) {
  return {elements.begin(), elements.end()};
}

uint32_t select_shard_count(const Job& job, const ClusterShape& shape) {
  if (job.needs_resharding) return shape.node_count;
  if (job.original_checkpoint != nullptr) return job.original_checkpoint->ingest().shards_size();
  const uint32_t slot_count = get_phase_slot_count(shape.thread_count, shape.work_memory_bytes);
  const uint32_t worker_count_max = shape.node_count * slot_count;
  return select_ingest_worker_count(
      job.checkpoint.input(), worker_count_max,
      divide_worker_share(shape.work_memory_bytes / slot_count, worker_count_max).program_bytes);
}

void plan_ingest_workers(const Membership& membership, const Job& job, const Placement& placement,
                         AttemptPlan& plan) {
  const FrozenInput& input = job.checkpoint.input();
  const uint32_t worker_count = select_shard_count(job, placement.get_shape());

  std::vector<std::vector<NodeIndex>> preferred_nodes;
  for (const std::string& reader :
       select_reader_nodes(input, membership.list_addresses(membership.list_usable_nodes()))) {
    preferred_nodes.push_back({*membership.find_node(reader)});
  }
  preferred_nodes.resize(std::max<size_t>(preferred_nodes.size(), worker_count));
  plan.assign_workers(membership, placement.sort_workers(placement.place_workers(preferred_nodes)));

  std::vector<IngestRequest> requests =
      plan_ingest(job.get_spec().input(), input, membership.list_addresses(plan.worker_nodes));
  for (size_t worker = 0; worker < requests.size(); ++worker) {
    *plan.requests[worker].mutable_ingest() = std::move(requests[worker]);
  }
}

std::optional<BlobRef> locate_excluded_accounts(const BlobCatalog& catalog, const JobCheckpoint& checkpoint) {
  if (!checkpoint.has_exclusions()) return std::nullopt;
  BlobRef blob = checkpoint.exclusions().blob();
  if (catalog.refresh_replicas(blob)) return blob;
  throw Error(ErrorCode::kUnavailable, "no replica is reachable for the excluded accounts, blob {}",
              blob.id());
}

// Places worker i with shard i, and returns the shards with their current replicas.
std::vector<GraphShard> place_shard_workers(const CoordinatorContext& context, const Job& job,
                                            const Placement& placement, AttemptPlan& plan) {
  std::vector<GraphShard> shards = copy_to_vector(job.checkpoint.ingest().shards());
  std::vector<std::vector<NodeIndex>> preferred_nodes;
  for (GraphShard& shard : shards) {
    std::vector<NodeIndex> holders = context.catalog.list_live_holders(shard.in_edges().id());
    // The node that wrote a shard comes first, which repeats the even spread of ingest.
    std::ranges::stable_partition(holders, [&](NodeIndex node) {
      const auto& replicas = shard.in_edges().replicas();
      return !replicas.empty() && context.membership[node].get_address() == replicas[0];
    });
    preferred_nodes.push_back(std::move(holders));
    context.catalog.refresh_replicas(*shard.mutable_accounts());
    context.catalog.refresh_replicas(*shard.mutable_in_edges());
  }
  plan.assign_workers(context.membership, placement.place_workers(preferred_nodes));
  return shards;
}

void plan_partition_workers(const CoordinatorContext& context, const Job& job, const Placement& placement,
                            AttemptPlan& plan) {
  const std::vector<GraphShard> shards = place_shard_workers(context, job, placement, plan);
  std::vector<SccResult> components = copy_to_vector(job.checkpoint.components());
  for (SccResult& result : components) context.catalog.refresh_replicas(*result.mutable_component_ids());
  const ComponentTotals totals = merge_scc_results(components);
  const GraphLayout original =
      job.original_checkpoint != nullptr ? job.original_checkpoint->partition().layout() : GraphLayout();
  const SearchShape shape = original.partition_count() > 0
                                ? SearchShape{original.partition_count()}
                                : plan_search(job.get_spec(), estimate_ranked_graph_bytes(shards, totals),
                                              totals.cyclic_edge_count(), placement.get_shape());
  const uint32_t host_count = select_search_node_count(
      estimate_search_cpu_seconds(totals.cyclic_edge_count(), job.get_spec().max_length()),
      shape.partition_count, placement.get_shape());
  const PartitionOptions options{
      .partition_count = shape.partition_count,
      .piece_count = original.piece_count(),
      .place_piece =
          [&](uint32_t piece, uint32_t piece_count) {
            return placement.place_piece(piece, piece_count, shape.partition_count, host_count);
          },
      .range_count = job.get_spec().range_count() != 0 ? job.get_spec().range_count() : shape.range_count,
      .max_length = job.get_spec().max_length(),
      .worker_memory_bytes = divide_worker_share(plan.worker_share_bytes, shards.size()).program_bytes};
  std::vector<PartitionRequest> requests = plan_partition_requests(shards, components, options);
  for (size_t worker = 0; worker < requests.size(); ++worker) {
    *plan.requests[worker].mutable_partition() = std::move(requests[worker]);
  }
}

template <class Result>
std::vector<Result> extract_results(std::span<WorkerResult> results, Result* (WorkerResult::*get_result)()) {
  std::vector<Result> extracted;
  for (WorkerResult& result : results) extracted.push_back(std::move(*(result.*get_result)()));
  return extracted;
}

}  // namespace

AttemptPlan plan_phase_attempt(const CoordinatorContext& context, const Job& job,
                               const Placement& placement) {
  AttemptPlan plan{.job_id = job.get_id()};
  plan.place_copies = [&placement](NodeIndex node) { return placement.place_copies(node); };
  switch (job.record.phase()) {
    case PHASE_INGEST:
      plan.excluded_accounts = locate_excluded_accounts(context.catalog, job.checkpoint);
      plan_ingest_workers(context.membership, job, placement, plan);
      break;
    case PHASE_SCC:
      return plan_scc_attempt(context, job, placement);
    default:
      plan_partition_workers(context, job, placement, plan);
  }
  return plan;
}

JobCheckpoint merge_phase_results(JobPhase phase, std::span<WorkerResult> results) {
  JobCheckpoint part;
  switch (phase) {
    case PHASE_INGEST:
      *part.mutable_ingest() = merge_ingest_results(extract_results(results, &WorkerResult::mutable_ingest));
      break;
    case PHASE_SCC:
      return merge_scc_attempt(results);
    default:
      *part.mutable_partition() =
          merge_partition_results(extract_results(results, &WorkerResult::mutable_partition));
  }
  return part;
}

ComponentTotals get_component_totals(const JobCheckpoint& checkpoint) {
  return merge_scc_results(copy_to_vector(checkpoint.components()));
}

}  // namespace roundtrip
