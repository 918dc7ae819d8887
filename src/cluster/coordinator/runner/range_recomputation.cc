#include "cluster/coordinator/runner/range_recomputation.h"

#include <spdlog/spdlog.h>

#include <functional>

#include "base/catch_error.h"
#include "cluster/coordinator/state/segment_index.h"
#include "results/cycle_totals.h"

namespace roundtrip {
namespace {

// A complete job gets a new manifest after each commit, so the finished ranges are committed in batches.
constexpr double kCommitSeconds = 5;

TaskLedger make_rerun_ledger(const JobCheckpoint& checkpoint, const std::set<uint32_t>& range_indexes) {
  TaskLedger ledger = make_initial_ledger(checkpoint);
  for (uint32_t index = 0; index < ledger.get_ranges().size(); ++index) {
    if (!range_indexes.contains(index)) ledger.apply_commit(ledger.make_commit({index}, {}));
  }
  return ledger;
}

}  // namespace

RangeRecomputation::RangeRecomputation(CoordinatorContext& context, Job& job, const LostBlobs& lost_blobs,
                                       FailureCallback on_failure)
    : context_(context),
      job_(job),
      lost_blobs_(lost_blobs),
      on_failure_(std::move(on_failure)),
      rerun_job_{.record = job.record, .checkpoint = job.checkpoint} {
  const std::vector<uint32_t> range_indexes = lost_blobs.list_ranges();
  pending_range_indexes_ = {range_indexes.begin(), range_indexes.end()};
  rerun_job_.record.set_phase(PHASE_SEARCH);
  rerun_job_.record.set_ignores_disk_projection(true);
  rerun_job_.checkpoint.clear_input();
  rerun_job_.checkpoint.clear_range_replacements();
  rerun_job_.ledger = make_rerun_ledger(job.checkpoint, pending_range_indexes_);
  spdlog::warn("recomputation_started job={} phase=search range_count={}", job.get_spec().name(),
               range_indexes.size());
}

RangeRecomputation::~RangeRecomputation() {
  for (const std::string& id : segment_ids_) context_.catalog.release_blob(id);
}

bool RangeRecomputation::advance_step() {
  bool has_ended = false;
  std::optional<Error> error = catch_error([&] { has_ended = advance_search(); });
  if (error && error->get_code() == ErrorCode::kOutOfMemory && try_fall_back_to_join()) return false;
  if (!error && !has_ended && context_.get_time_seconds() < commit_time_ + kCommitSeconds) return false;
  if (std::optional<Error> mismatch = catch_error([this] { commit_finished_ranges(); }))
    error = std::move(mismatch);
  if (!error) return has_ended || lost_blobs_.list_ranges().empty();
  spdlog::error("recomputation_failed job={} error={:?}", job_.get_spec().name(), error->what());
  on_failure_(*error);
  return true;
}

bool RangeRecomputation::advance_search() {
  if (!scheduler_)
    scheduler_.emplace(context_, rerun_job_, std::bind_front(&RangeRecomputation::apply_task_results, this));
  if (scheduler_->advance_step() ||
      (rerun_job_.stall && lost_blobs_.may_have_graph_blob() && lost_blobs_.has_piece()))
    return true;
  job_.stall =
      make_recomputation_stall(fmt::format("searching {} ranges again", pending_range_indexes_.size()),
                               monitor_.check_step(*scheduler_, rerun_job_.stall));
  return false;
}

// Both strategies find the same cycles, and join needs less memory.
bool RangeRecomputation::try_fall_back_to_join() {
  if (rerun_job_.get_strategy() != STRATEGY_DFS) return false;
  scheduler_.reset();
  rerun_job_.checkpoint.mutable_strategy_choice()->set_strategy(STRATEGY_JOIN);
  return true;
}

TaskId RangeRecomputation::apply_task_results(std::vector<TaskId> task_ids,
                                              std::vector<SearchResult> results) {
  for (const SearchResult& result : results) {
    if (!result.has_segment()) continue;
    context_.catalog.commit_blob(result.segment(), BlobKind::kSegment);
    segment_ids_.insert(result.segment().id());
  }
  const TaskCommit commit = rerun_job_.ledger.make_commit(std::move(task_ids), std::move(results));
  rerun_job_.ledger.apply_commit(commit);
  return commit.first_child_id();
}

// Throws kConflict, after it has committed the other ranges, if a range has other totals than before.
void RangeRecomputation::commit_finished_ranges() {
  commit_time_ = context_.get_time_seconds();
  const SegmentIndex rerun_segments(rerun_job_);
  JobCheckpoint part;
  std::optional<Error> mismatch;
  // A range whose segments have reappeared is not in this list, and keeps them.
  for (const uint32_t index : lost_blobs_.list_ranges()) {
    const TaskLedger::Range& range = rerun_job_.ledger.get_ranges()[index];
    if (!range.is_finished() || pending_range_indexes_.erase(index) == 0) continue;
    const CycleTotals& committed_totals = job_.ledger.get_ranges()[index].totals;
    if (!have_equal_totals(range.totals, committed_totals)) {
      mismatch =
          Error(ErrorCode::kConflict, "the ranks [{}, {}) gave {}, but {} are committed", range.first_rank,
                range.end_rank, format_totals(range.totals), format_totals(committed_totals));
      continue;
    }
    RangeReplacement& replacement = *part.add_range_replacements();
    replacement.set_range_index(index);
    for (const SearchResult* result : rerun_segments.list_current_results(index)) {
      if (segment_ids_.erase(result->segment().id()) > 0)
        (*replacement.add_results() = *result).clear_children();
    }
  }
  if (!part.range_replacements().empty()) context_.jobs.commit_range_replacements(job_, part);
  if (mismatch) throw Error(*mismatch);
}

}  // namespace roundtrip
