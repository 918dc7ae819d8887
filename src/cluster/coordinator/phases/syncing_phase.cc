#include "cluster/coordinator/phases/syncing_phase.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/catch_error.h"
#include "cluster/coordinator/phases/memory_prefault.h"
#include "cluster/coordinator/planning/memory_advice.h"
#include "cluster/coordinator/runner/progress_monitor.h"
#include "cluster/coordinator/search/partition_assigner.h"
#include "cluster/job_status.h"
#include "graph/shard_blobs.h"

namespace roundtrip {
namespace {

std::vector<BlobRef*> list_blobs(JobCheckpoint& result) {
  std::vector<BlobRef*> blobs;
  if (result.has_ingest()) {
    for (GraphShard& shard : *result.mutable_ingest()->mutable_shards())
      std::ranges::copy(list_mutable_shard_blobs(shard), std::back_inserter(blobs));
  } else {
    for (PieceRecord& piece : *result.mutable_partition()->mutable_pieces())
      blobs.push_back(piece.mutable_blob());
  }
  return blobs;
}

// The work nodes once all exclusions have ended. A down node counts with the memory in its stored record.
std::vector<NodeIndex> list_search_nodes(Membership membership, bool includes_down_nodes) {
  for (NodeIndex node = 0; node < membership.size(); ++node) {
    membership[node].is_excluded = false;
    membership[node].is_up |= includes_down_nodes;
  }
  return membership.list_work_nodes();
}

}  // namespace

std::optional<JobCheckpoint> SyncingPhase::advance_phase() {
  if (!sync_) {
    if (!tasks_) tasks_.emplace(context_, job_);
    result_ = tasks_->advance_phase();
    if (!result_) return std::nullopt;
    if (try_record_oversized_partitions()) {
      restart_phase();
      return std::nullopt;
    }
    spdlog::info("sync_started job={} phase={}", job_.get_spec().name(), get_phase_name(job_.record.phase()));
    if (job_.original_checkpoint == nullptr) result_->has_ingest() ? start_scc() : start_loading();
    sync_.emplace(context_, list_blobs(*result_),
                  result_->has_ingest() ? BlobKind::kCheckpoint : BlobKind::kPiece);
  }
  const BlobSync::State state = sync_->poll_state();
  if (state == BlobSync::State::kSynced) return result_;
  job_.stall.reset();
  context_.membership.extend_timeout();
  if (state == BlobSync::State::kBlobLost) {
    // The nodes have given the memory of the chunks to the next phase.
    spdlog::warn("run_discarded job={} cause=\"a blob was lost before it was synced\"",
                 job_.get_spec().name());
    restart_phase();
  } else if (!context_.membership.are_all_nodes_usable()) {
    const std::string shortage = Placement(context_.membership, context_.copy_count).find_copy_shortage();
    if (!shortage.empty())
      job_.stall = make_node_stall(context_.membership, ErrorCode::kUnavailable, shortage);
  }
  return std::nullopt;
}

void SyncingPhase::restart_phase() {
  scc_.reset();
  sync_.reset();
  tasks_.reset();
  if (job_.original_checkpoint == nullptr) context_.jobs.discard_pipeline_run(job_);
  job_.phase_progress = 0;
}

// The commit fixes the partition count, which rests on estimates and on the nodes at the run's start. Returns
// true if the real partitions do not fit, and must be planned again with their sizes.
bool SyncingPhase::try_record_oversized_partitions() {
  if (!result_->has_partition() || job_.original_checkpoint != nullptr) return false;
  Job preview = make_search_preview();
  const PartitionAssigner assigner(context_, preview);
  if (assigner.can_assign_all_partitions(
          list_search_nodes(context_.membership, /*includes_down_nodes=*/false)))
    return false;

  const PipelineRun& run = job_.record.pipeline_run();
  const ClusterShape cluster = Placement(context_.membership, context_.copy_count).get_shape();
  const GraphSizes planned = estimate_graph_sizes(job_.checkpoint, job_.record.memory_fallbacks());
  const GraphSizes measured = measure_graph_sizes(result_->partition(), run.node_count());
  // The next run would have the same plan.
  if (measured.graph_bytes <= planned.graph_bytes && measured.skew_bytes <= planned.skew_bytes &&
      cluster.node_count == run.node_count() && cluster.work_memory_bytes == run.work_memory_bytes()) {
    return false;
  }
  MemoryFallbacks fallbacks = job_.record.memory_fallbacks();
  fallbacks.set_graph_bytes(std::max(measured.graph_bytes, fallbacks.graph_bytes()));
  fallbacks.set_skew_bytes(std::max(measured.skew_bytes, fallbacks.skew_bytes()));
  // The job must wait for the down nodes either way. With the measured sizes, which the planner takes as a
  // worst case, it might be refused after their return.
  if (!may_search_fit(job_.checkpoint, fallbacks, cluster) &&
      assigner.can_assign_all_partitions(
          list_search_nodes(context_.membership, /*includes_down_nodes=*/true))) {
    return false;
  }
  spdlog::warn("run_discarded job={} cause=\"the partitions do not fit\" graph_bytes={} skew_bytes={}",
               job_.get_spec().name(), measured.graph_bytes, measured.skew_bytes);
  // A stored run must keep its plan.
  context_.jobs.discard_pipeline_run(job_);
  *job_.record.mutable_memory_fallbacks() = std::move(fallbacks);
  context_.jobs.commit_memory_fallbacks(job_);
  return true;
}

double SyncingPhase::get_progress_time() const {
  if (sync_) return sync_->get_progress_time();
  return tasks_ ? tasks_->get_progress_time() : 0;
}

std::string SyncingPhase::describe_wait() const {
  if (!sync_) return tasks_ ? tasks_->describe_wait() : "the next run of the phase";
  const std::set<NodeIndex> nodes = sync_->list_syncing_nodes();
  if (nodes.empty()) return "a node that can sync a further copy of a blob";
  return fmt::format("{} to sync blobs; check their disks and links",
                     format_nodes(context_.membership, nodes));
}

Job SyncingPhase::make_search_preview() const {
  Job preview{.record = job_.record, .checkpoint = *result_};
  *preview.checkpoint.mutable_spec() = job_.get_spec();
  return preview;
}

void SyncingPhase::start_scc() {
  scc_ = std::make_unique<SccPhase>(context_, job_);
  // After the commit, the phase meets the same error again and handles it.
  catch_error([this] { scc_->start_early_attempt(result_->ingest()); });
  prefault_for_graph(context_, result_->ingest());
}

// The search repeats the assignment, and a node continues the load that it has begun.
void SyncingPhase::start_loading() {
  Job preview = make_search_preview();
  // The search reports a partition that fits nowhere.
  catch_error([&] { PartitionAssigner(context_, preview).update_assignment(); });
}

}  // namespace roundtrip
