#include "cluster/coordinator/runner/loss_handler.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "cluster/coordinator/item_list.h"
#include "cluster/coordinator/runner/range_recomputation.h"
#include "cluster/coordinator/runner/recomputation.h"

namespace roundtrip {
namespace {

constexpr double kBackoffSecondsMin = 2;
constexpr double kBackoffSecondsMax = 60;

}  // namespace

bool LossHandler::is_recomputation_due() { return is_graph_due() || is_search_due(); }

bool LossHandler::is_graph_due() {
  if (!find_phases_to_recompute(lost_blobs_, job_)) {
    graph_failure_.reset();
    return false;
  }
  // MemoryPolicy decides on each resharding.
  return job_.needs_resharding() || is_attempt_due(graph_failure_);
}

// A segment can only be replaced together with its finished range. The search therefore ends first, and
// leaves its partitions in memory.
bool LossHandler::is_search_due() {
  if (lost_blobs_.count_segments() == 0) {
    search_failure_.reset();
    return false;
  }
  return job_.is_loaded && job_.ledger.get_open_tasks().empty() && is_attempt_due(search_failure_) &&
         !lost_blobs_.has_piece() && !lost_blobs_.list_ranges().empty();
}

bool LossHandler::is_attempt_due(const std::optional<Failure>& failure) const {
  // A retry does not interrupt a job that makes progress.
  if (failure && ((job_.is_running && !job_.stall) || context_.get_time_seconds() < failure->retry_time))
    return false;
  return lost_blobs_.has_timed_out_blob() || list_unreported_nodes(context_.membership).empty();
}

std::unique_ptr<JobStep> LossHandler::create_recomputation(MemoryPolicy& memory) {
  // The retries of a failed recomputation of the graph must not starve that of the segments.
  if (!is_graph_due() || (graph_failure_ && is_search_due())) {
    return std::make_unique<RangeRecomputation>(
        context_, job_, lost_blobs_, [this](const Error& error) { record_failure(search_failure_, error); });
  }
  return std::make_unique<Recomputation>(
      context_, job_, lost_blobs_, memory, find_phases_to_recompute(lost_blobs_, job_).value().first,
      [this](const Error& error) { record_failure(graph_failure_, error); });
}

void LossHandler::record_failure(std::optional<Failure>& failure, const Error& error) const {
  const double backoff_seconds =
      failure ? std::min(2 * failure->backoff_seconds, kBackoffSecondsMax) : kBackoffSecondsMin;
  // Finding the same difference again would take the whole recomputation's time.
  const bool is_final = error.get_code() == ErrorCode::kConflict;
  failure = {error, backoff_seconds, is_final ? INFINITY : context_.get_time_seconds() + backoff_seconds};
}

std::optional<Stall> LossHandler::describe_loss() const {
  Stall loss;
  size_t graph_blob_count = 0;
  if (lost_blobs_.may_have_graph_blob()) {
    visit_phase_blobs(job_.checkpoint, [&](const BlobRef& blob, BlobKind kind, uint32_t partition_index) {
      if (!lost_blobs_.contains(blob)) return;
      ++graph_blob_count;
      if (kind == BlobKind::kPiece) loss.missing_partitions.insert(partition_index);
    });
  }
  std::vector<std::string> subjects;
  if (const size_t count = lost_blobs_.count_segments(); count > 0)
    subjects.push_back(fmt::format("{} segments", count));
  if (graph_blob_count > 0) subjects.push_back(fmt::format("{} blobs of the graph", graph_blob_count));
  if (subjects.empty()) return std::nullopt;

  const std::vector<std::string> nodes = list_unreported_nodes(context_.membership);
  if (lost_blobs_.has_timed_out_blob()) {
    loss.reason = fmt::format("{} have had no reachable copy for --dead-timeout", subjects.front());
  } else if (nodes.empty()) {
    loss.reason = fmt::format("every copy of {} is destroyed", fmt::join(subjects, " and "));
  } else {
    loss.missing_nodes.insert(nodes.begin(), nodes.end());
    loss.reason = fmt::format(
        "only a node that has not reported to this coordinator can have a copy of {}: start or decommission "
        "{}",
        fmt::join(subjects, " and "), format_items(nodes));
    return loss;
  }
  if (const std::optional<Failure>& failure = graph_failure_ ? graph_failure_ : search_failure_) {
    loss.code = failure->error.get_code();
    loss.reason += fmt::format(", and recomputing them has failed: {}", failure->error.what());
  }
  return loss;
}

void LossHandler::explain_stall(Stall& stall) const {
  std::optional<Stall> loss = describe_loss();
  if (!loss) return;
  if (has_failed()) stall.code = loss->code;
  stall.reason += "; " + loss->reason;
  stall.missing_partitions.merge(loss->missing_partitions);
  stall.missing_nodes.merge(loss->missing_nodes);
}

}  // namespace roundtrip
