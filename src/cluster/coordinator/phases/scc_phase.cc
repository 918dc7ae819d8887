#include "cluster/coordinator/phases/scc_phase.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/coordinator/phases/scc_plan.h"
#include "cluster/coordinator/planning/contended_nodes.h"
#include "cluster/coordinator/runner/progress_monitor.h"
#include "cluster/job_status.h"

namespace roundtrip {
namespace {

// A retry ends a stall once it has run this much longer than the attempt that failed.
constexpr double kRecoverySeconds = 2;
// An attempt is given up for a slow node at most this often, and only while most of its work is ahead.
constexpr unsigned kReplacedNodeCountMax = 2;
constexpr double kReplacementProgressMax = 0.7;
// The node must also have been slow for this share of the time that a restart discards, which the
// checkpoints limit to about the second value.
constexpr double kDelayedShareMin = 0.5;
constexpr double kDiscardedSecondsMax = 6;
// From this many lost nodes on, attempts avoid those nodes, because a step may outlast the time between
// losses.
constexpr unsigned kLossesBeforeAvoidance = 2;
// An attempt progresses if one of its nodes computes for this share of a sample interval.
constexpr double kComputeShareMin = 0.05;
constexpr double kLoadSampleSeconds = 5;

}  // namespace

std::optional<JobCheckpoint> SccPhase::advance_phase() {
  if (attempt_ && !is_attempt_counted_) count_attempt();
  if (attempt_ && attempt_->poll_completion()) {
    if (!attempt_->get_failure()) return merge_scc_attempt(attempt_->get_results());
    handle_failure();
  }
  if (attempt_) {
    context_.membership.extend_timeout();
    update_progress();
    if (attempt_->get_elapsed_seconds() > failed_attempt_seconds_ + kRecoverySeconds) job_.stall.reset();
    replace_slow_node();
  }
  if (!attempt_ && retries_.can_retry()) start_attempt();
  return std::nullopt;
}

// The workers report their progress rarely, so their CPU time and their traffic count too.
void SccPhase::update_progress() {
  const double now = context_.get_time_seconds();
  if (const double progress = attempt_->get_progress(); progress > job_.phase_progress) {
    job_.phase_progress = progress;
    progress_time_ = now;
  }
  if (now < load_sample_time_ + kLoadSampleSeconds) return;
  load_sample_time_ = now;
  for (const NodeIndex node : attempt_->get_worker_nodes()) {
    if (is_receiving_data(context_.membership[node])) progress_time_ = now;
    const NodeLoad& load = context_.membership[node].load;
    const NodeLoad previous = std::exchange(load_samples_.try_emplace(node, load).first->second, load);
    if (std::min(load.cpu_seconds() - previous.cpu_seconds(),
                 load.busy_slot_seconds() - previous.busy_slot_seconds()) >=
        kComputeShareMin * kLoadSampleSeconds)
      progress_time_ = now;
  }
}

std::string SccPhase::describe_wait() const {
  if (!attempt_) return "the next attempt of the SCC phase";
  const std::vector<NodeIndex>& nodes = attempt_->get_worker_nodes();
  return fmt::format("the SCC workers on {}; check their disks and links",
                     format_nodes(context_.membership, {nodes.begin(), nodes.end()}));
}

void SccPhase::replace_slow_node() {
  if (replaced_node_count_ == kReplacedNodeCountMax || job_.phase_progress > kReplacementProgressMax) {
    return;
  }
  const std::optional<NodeIndex> node = context_.slow_node_detector.find_slow_node(
      context_.get_time_seconds(),
      kDelayedShareMin * std::min(attempt_->get_elapsed_seconds(), kDiscardedSecondsMax));
  if (!node || std::ranges::count(attempt_->get_worker_nodes(), *node) == 0) return;
  if (!context_.optional_exclusions.try_exclude_node(*node, OptionalExclusions::Duration::kOnce)) return;
  ++replaced_node_count_;
  attempt_.reset();
}

bool SccPhase::avoids_lost_nodes() const {
  return loss_count_ >= kLossesBeforeAvoidance && !lost_nodes_.empty();
}

Placement SccPhase::select_placement() {
  if (avoids_lost_nodes()) {
    Placement placement(context_.membership, context_.copy_count, lost_nodes_);
    if (placement.find_copy_shortage().empty()) return placement;
    lost_nodes_.clear();
  }
  return {context_.membership, context_.copy_count};
}

void SccPhase::start_early_attempt(const IngestSummary& graph) {
  const std::set<NodeIndex> contended_nodes = select_contended_nodes(context_, "scc");
  const Placement placement = make_uncontended_placement(context_, contended_nodes);
  if (!placement.find_copy_shortage().empty()) return;
  AttemptPlan plan = plan_scc_attempt(context_, job_, graph, placement);
  SccCheckpointLoader(context_, job_, graph).complete_requests(plan, /*is_retry=*/false);
  attempt_ = std::make_unique<Attempt>(context_, std::move(plan));
  avoids_contended_nodes_ = !contended_nodes.empty();
}

void SccPhase::start_attempt() {
  MissingBlobs missing_blobs(context_.catalog);
  visit_checkpoint_blobs(job_.checkpoint, std::ref(missing_blobs));
  job_.stall = missing_blobs.make_stall();
  if (job_.stall) return;
  if (!checkpoint_loader_) checkpoint_loader_.emplace(context_, job_, job_.checkpoint.ingest());
  job_.stall = retries_.make_stall();
  if (!checkpoint_loader_->advance_search()) return;

  const Placement placement = select_placement();
  try {
    if (const std::string shortage = placement.find_copy_shortage(); !shortage.empty()) {
      throw Error(ErrorCode::kUnavailable, "{}", shortage);
    }
    IngestSummary graph = job_.checkpoint.ingest();
    for (GraphShard& shard : *graph.mutable_shards()) {
      context_.catalog.refresh_replicas(*shard.mutable_accounts());
      context_.catalog.refresh_replicas(*shard.mutable_in_edges());
    }
    AttemptPlan plan = plan_scc_attempt(context_, job_, graph, placement);
    checkpoint_loader_->complete_requests(plan, job_.get_phase_cost().attempt_count() > 0);
    attempt_ = std::make_unique<Attempt>(context_, std::move(plan));
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kUnavailable) throw;
    if (!job_.stall) job_.stall = make_node_stall(context_.membership, error.get_code(), error.what());
    return;
  }
  if (!checkpoint_loader_->has_checkpoint()) job_.phase_progress = 0;
  checkpoint_loader_.reset();
  count_attempt();
}

void SccPhase::count_attempt() {
  is_attempt_counted_ = true;
  PhaseCost& cost = job_.get_phase_cost();
  cost.set_attempt_count(cost.attempt_count() + 1);
  cost.set_worker_count(attempt_->get_worker_nodes().size());
  spdlog::info("attempt_started job={} phase={} attempt={} worker_count={}", job_.get_spec().name(),
               get_phase_name(job_.record.phase()), attempt_->get_id(), cost.worker_count());
}

void SccPhase::handle_failure() {
  const std::unique_ptr<Attempt> attempt = std::move(attempt_);
  const AttemptFailure& failure = *attempt->get_failure();
  spdlog::warn("attempt_failed job={} attempt={} node={} error={:?}", job_.get_spec().name(),
               attempt->get_id(), context_.membership[failure.node].get_address(), failure.error.what());
  std::set<NodeIndex> blob_holders;
  visit_checkpoint_blobs(job_.checkpoint, [&](const BlobRef& blob, BlobKind, uint32_t) {
    for (const NodeIndex node : context_.catalog.list_live_holders(blob.id())) blob_holders.insert(node);
  });
  const ErrorCode code = failure.error.get_code();
  const bool had_fewer_nodes = std::exchange(avoids_contended_nodes_, false) || avoids_lost_nodes();
  if ((code == ErrorCode::kOutOfMemory || code == ErrorCode::kDiskFull) && had_fewer_nodes) {
    lost_nodes_.clear();
  } else {
    retries_.record_failure(failure, attempt->get_worker_nodes(), blob_holders);
  }
  if (failure.is_node_lost) {
    lost_nodes_.insert(failure.node);
    ++loss_count_;
    context_.membership.record_warning(failure.node, "it went down during the SCC phase");
  }
  failed_attempt_seconds_ = attempt->get_elapsed_seconds();
  job_.stall = retries_.make_stall();
}

}  // namespace roundtrip
