#include "cluster/coordinator/steps/partition_phase.h"

#include <spdlog/spdlog.h>

#include "base/catch_error.h"
#include "cluster/coordinator/steps/partition_assigner.h"

namespace roundtrip {

std::optional<JobCheckpoint> PartitionPhase::advance_phase() {
  if (!sync_) {
    if (!tasks_) tasks_.emplace(context_, job_);
    result_ = tasks_->advance_phase();
    if (!result_) return std::nullopt;
    spdlog::info("pieces_built job={}", job_.get_spec().name());
    if (job_.original_checkpoint == nullptr) start_loading();
    sync_.emplace(context_, *result_->mutable_partition());
  }
  const PieceSync::State state = sync_->poll_state();
  if (state == PieceSync::State::kSynced) return result_;
  job_.stall.reset();
  if (state == PieceSync::State::kPieceLost) {
    // The nodes have given the memory of the chunks to the partitions.
    spdlog::warn("run_discarded job={} cause=\"a piece was lost before it was synced\"",
                 job_.get_spec().name());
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

// The search repeats the assignment, and a node continues the load that it has begun.
void PartitionPhase::start_loading() {
  Job preview{.record = job_.record, .checkpoint = *result_};
  *preview.checkpoint.mutable_spec() = job_.get_spec();
  // The search reports a partition that fits nowhere.
  catch_error([&] { PartitionAssigner(context_, preview).update_assignment(); });
}

}  // namespace roundtrip
