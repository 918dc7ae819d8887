#include "cluster/coordinator/runner/recomputation.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/job_status.h"
#include "graph/shard_blobs.h"

namespace roundtrip {
namespace {

bool have_same_shards(const IngestSummary& left, const IngestSummary& right) {
  if (left.shards_size() != right.shards_size()) {
    return left.account_count() == right.account_count() && left.edge_count() == right.edge_count();
  }
  const auto get_counts = [](const GraphShard& shard) {
    return std::tuple(shard.account_count(), shard.edge_count(), shard.transfers().content_checksum());
  };
  return std::ranges::equal(left.shards(), right.shards(), {}, get_counts, get_counts);
}

// A piece holds its accounts in rank order, so equal checksums mean equal ranks.
bool have_same_pieces(const PartitionResult& left, const PartitionResult& right) {
  return std::ranges::equal(left.pieces(), right.pieces(), {}, &PieceRecord::content_checksum,
                            &PieceRecord::content_checksum);
}

bool matches_original(JobPhase phase, const JobCheckpoint& part, const JobCheckpoint& original) {
  switch (phase) {
    case PHASE_INGEST:
      return have_same_shards(part.ingest(), original.ingest());
    case PHASE_SCC:
      return get_component_totals(part).component_digest() ==
             get_component_totals(original).component_digest();
    default:
      return have_same_pieces(part.partition(), original.partition());
  }
}

}  // namespace

std::optional<PhaseInterval> find_phases_to_recompute(const LostBlobs& lost_blobs, const Job& job) {
  // New shards need new component IDs, because accounts without an out-edge are numbered in order of arrival.
  const JobPhase last_phase = job.checkpoint.components().empty() ? PHASE_INGEST : PHASE_SCC;
  if (job.needs_resharding() && job.checkpoint.has_ingest()) return PhaseInterval{PHASE_INGEST, last_phase};
  // This runs after every event, and usually finds nothing.
  if (!lost_blobs.may_have_graph_blob()) return std::nullopt;
  const auto has_lost_blob = [&](auto visit_blobs, const JobCheckpoint& checkpoint) {
    bool is_lost = false;
    visit_blobs(checkpoint,
                [&](const BlobRef& blob, BlobKind, uint32_t) { is_lost |= lost_blobs.contains(blob); });
    return is_lost;
  };
  if (!has_lost_blob(visit_phase_blobs, job.checkpoint)) return std::nullopt;
  // The partition phase's commit has released the shards.
  if (job.checkpoint.has_partition())
    return PhaseInterval{PHASE_INGEST, lost_blobs.has_piece() ? PHASE_PARTITION : last_phase};
  JobCheckpoint ingest_part;
  *ingest_part.mutable_ingest() = job.checkpoint.ingest();
  return PhaseInterval{has_lost_blob(visit_checkpoint_blobs, ingest_part) ? PHASE_INGEST : PHASE_SCC,
                       last_phase};
}

Recomputation::Recomputation(CoordinatorContext& context, Job& job, const LostBlobs& lost_blobs,
                             MemoryPolicy& memory, JobPhase first_phase, FailureCallback on_failure)
    : context_(context),
      job_(job),
      lost_blobs_(lost_blobs),
      memory_(memory),
      on_failure_(std::move(on_failure)) {
  context.jobs.discard_pipeline_run(job);
  // The small nodes must read their files again. They are omitted again if the job does not fit with them.
  if (first_phase == PHASE_INGEST && job.get_spec().input().node_local() && !job.needs_resharding())
    memory.try_use_small_nodes();
  rerun_job_.record = job.record;
  rerun_job_.record.set_phase(first_phase);
  rerun_job_.original_checkpoint = &job.checkpoint;
  *rerun_job_.checkpoint.mutable_spec() = job.get_spec();
  *rerun_job_.checkpoint.mutable_input() = job.checkpoint.input();
  if (job.checkpoint.has_exclusions())
    *rerun_job_.checkpoint.mutable_exclusions() = job.checkpoint.exclusions();
  if (first_phase > PHASE_INGEST) *rerun_job_.checkpoint.mutable_ingest() = job.checkpoint.ingest();
  spdlog::warn("recomputation_started job={} phase={}", job.get_spec().name(), get_phase_name(first_phase));
}

Recomputation::~Recomputation() { release_results(); }

bool Recomputation::advance_step() {
  try {
    return advance_phases();
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kOutOfMemory &&
        memory_.try_next_fallback(rerun_job_.record.phase(), error)) {
      const MemoryFallbacks& fallbacks = job_.record.memory_fallbacks();
      if (fallbacks.shard_count() != rerun_job_.record.memory_fallbacks().shard_count()) return true;
      *rerun_job_.record.mutable_memory_fallbacks() = fallbacks;
      runner_.reset();
      return false;
    }
    spdlog::error("recomputation_failed job={} error={:?}", job_.get_spec().name(), error.what());
    memory_.cancel_resharding(error);
    on_failure_(error);
    return true;
  }
}

bool Recomputation::advance_phases() {
  while (const std::optional<PhaseInterval> phases = find_phases_to_recompute(lost_blobs_, job_)) {
    if (rerun_job_.record.phase() > phases->last) {
      commit_results();
      break;
    }
    if (phases->last == PHASE_PARTITION && !job_.checkpoint.partition().pieces(0).has_content_checksum()) {
      throw Error(ErrorCode::kConflict,
                  "an older version wrote the pieces, without the checksums that confirm equal ranks");
    }
    if (!runner_) runner_ = create_phase(context_, rerun_job_);
    const std::optional<JobCheckpoint> part = runner_->advance_phase();
    if (!part) {
      update_stall();
      return false;
    }
    accept_result(*part);
  }
  return true;
}

void Recomputation::accept_result(const JobCheckpoint& part) {
  const JobPhase phase = rerun_job_.record.phase();
  if (!matches_original(phase, part, job_.checkpoint)) {
    throw Error(ErrorCode::kConflict,
                "the {} phase gave another result than before, so the input has changed",
                get_phase_name(phase));
  }
  visit_phase_blobs(part, [this](const BlobRef& blob, BlobKind, uint32_t) {
    context_.catalog.commit_blob(blob, BlobKind::kCheckpoint);
    result_blob_ids_.push_back(blob.id());
  });
  rerun_job_.checkpoint.MergeFrom(part);
  rerun_job_.record.set_phase(static_cast<JobPhase>(phase + 1));
  rerun_job_.stall.reset();
  monitor_.record_progress();
  runner_.reset();
}

void Recomputation::update_stall() {
  const std::optional<Stall> stall = monitor_.check_step(*runner_, rerun_job_.stall);
  job_.stall = make_recomputation_stall(
      fmt::format("running the {} phase again{}", get_phase_name(rerun_job_.record.phase()),
                  job_.needs_resharding() ? " with more shards, for lack of memory" : ""),
      stall);
  // The job may have lacked memory because of these nodes.
  if (!stall && job_.needs_resharding())
    job_.stall = make_node_stall(context_.membership, job_.stall->code, job_.stall->reason);
}

void Recomputation::commit_results() {
  const JobCheckpoint& rerun = rerun_job_.checkpoint;
  JobCheckpoint checkpoint = job_.checkpoint;
  *checkpoint.mutable_ingest()->mutable_shards() = rerun.ingest().shards();
  const bool is_resharding = job_.needs_resharding();
  if (is_resharding) *checkpoint.mutable_components() = rerun.components();
  for (int shard = 0; shard < checkpoint.components_size(); ++shard) {
    const BlobRef table = checkpoint.components(shard).component_table();
    SccResult& result = *checkpoint.mutable_components(shard) = rerun.components(shard);
    // Both versions of a table's shard have the same rows, and nodes have cached the old one's ID.
    if (context_.catalog.is_reachable(table)) *result.mutable_component_table() = table;
  }
  // The pieces of one graph share a prefix, so all are replaced.
  if (rerun.has_partition()) *checkpoint.mutable_partition()->mutable_pieces() = rerun.partition().pieces();
  release_results();
  context_.jobs.replace_checkpoint(job_, std::move(checkpoint));
  if (is_resharding)
    context_.environment.confirm_writes([&context = context_] { context.invalidate_job_caches(); });
}

void Recomputation::release_results() {
  for (const std::string& id : std::exchange(result_blob_ids_, {})) context_.catalog.release_blob(id);
}

}  // namespace roundtrip
