#include "cluster/coordinator/steps/syncing_phase.h"

#include <spdlog/spdlog.h>

#include "base/catch_error.h"
#include "cluster/coordinator/steps/partition_assigner.h"
#include "cluster/job_status.h"

namespace roundtrip {
namespace {

std::vector<BlobRef*> list_blobs(JobCheckpoint& result) {
  std::vector<BlobRef*> blobs;
  if (result.has_ingest()) {
    for (GraphShard& shard : *result.mutable_ingest()->mutable_shards())
      blobs.insert(blobs.end(), {shard.mutable_accounts(), shard.mutable_in_edges()});
  } else {
    for (PieceRecord& piece : *result.mutable_partition()->mutable_pieces())
      blobs.push_back(piece.mutable_blob());
  }
  return blobs;
}

}  // namespace

std::optional<JobCheckpoint> SyncingPhase::advance_phase() {
  if (!sync_) {
    if (!tasks_) tasks_.emplace(context_, job_);
    result_ = tasks_->advance_phase();
    if (!result_) return std::nullopt;
    spdlog::info("sync_started job={} phase={}", job_.get_spec().name(), get_phase_name(job_.record.phase()));
    if (job_.original_checkpoint == nullptr) result_->has_ingest() ? start_scc() : start_loading();
    sync_.emplace(context_, list_blobs(*result_));
  }
  const BlobSync::State state = sync_->poll_state();
  if (state == BlobSync::State::kSynced) return result_;
  job_.stall.reset();
  context_.membership.extend_timeout();
  if (state == BlobSync::State::kBlobLost) {
    // The nodes have given the memory of the chunks to the next phase.
    spdlog::warn("run_discarded job={} cause=\"a blob was lost before it was synced\"",
                 job_.get_spec().name());
    scc_.reset();
    sync_.reset();
    tasks_.reset();
    if (job_.original_checkpoint == nullptr) context_.jobs.discard_pipeline_run(job_);
    job_.phase_progress = 0;
  } else if (!context_.membership.are_all_nodes_usable()) {
    const std::string shortage = Placement(context_.membership, context_.copy_count).find_copy_shortage();
    if (!shortage.empty())
      job_.stall = make_node_stall(context_.membership, ErrorCode::kUnavailable, shortage);
  }
  return std::nullopt;
}

void SyncingPhase::start_scc() {
  scc_ = std::make_unique<SccPhase>(context_, job_);
  // After the commit, the phase meets the same error again and handles it.
  catch_error([this] { scc_->start_early_attempt(result_->ingest()); });
}

// The search repeats the assignment, and a node continues the load that it has begun.
void SyncingPhase::start_loading() {
  Job preview{.record = job_.record, .checkpoint = *result_};
  *preview.checkpoint.mutable_spec() = job_.get_spec();
  // The search reports a partition that fits nowhere.
  catch_error([&] { PartitionAssigner(context_, preview).update_assignment(); });
}

}  // namespace roundtrip
