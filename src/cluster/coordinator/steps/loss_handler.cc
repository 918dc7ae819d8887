#include "cluster/coordinator/steps/loss_handler.h"

#include <algorithm>
#include <cmath>

#include "cluster/coordinator/item_list.h"
#include "cluster/coordinator/steps/recomputation.h"

namespace roundtrip {
namespace {

constexpr double kBackoffSecondsMin = 2;
constexpr double kBackoffSecondsMax = 60;

// Repair may have given them a copy that only an earlier coordinator knew of.
std::vector<std::string> list_unreported_nodes(const Membership& membership) {
  std::vector<std::string> addresses;
  for (NodeIndex node = 0; node < membership.size(); ++node) {
    const Member& member = membership[node];
    if (member.session == 0 && !member.record.is_decommissioned()) addresses.push_back(member.get_address());
  }
  return addresses;
}

}  // namespace

std::unique_ptr<JobStep> LossHandler::try_create_recomputation() {
  const std::optional<PhaseInterval> phases = find_phases_to_recompute(context_, job_);
  if (!phases) {
    last_error_.reset();
    backoff_seconds_ = 0;
    return nullptr;
  }
  // MemoryPolicy decides on each resharding.
  if (!job_.needs_resharding()) {
    // A retry does not interrupt a job that makes progress.
    if (last_error_ && (!job_.stall || context_.get_time_seconds() < retry_time_)) return nullptr;
    if (!list_unreported_nodes(context_.membership).empty()) return nullptr;
  }
  return std::make_unique<Recomputation>(context_, job_, memory_, phases->first,
                                         [this](const Error& error) { record_failure(error); });
}

void LossHandler::record_failure(const Error& error) {
  last_error_ = error;
  backoff_seconds_ = std::clamp(2 * backoff_seconds_, kBackoffSecondsMin, kBackoffSecondsMax);
  // Finding the same difference again would take every phase's time.
  retry_time_ =
      error.get_code() == ErrorCode::kConflict ? INFINITY : context_.get_time_seconds() + backoff_seconds_;
}

void LossHandler::explain_stall(Stall& stall) const {
  const std::string prefix = job_.get_id() + "/";
  const std::set<std::string>& ids = context_.lost_blob_ids;
  size_t segment_count = 0;
  size_t recomputable_count = 0;
  for (auto id = ids.lower_bound(prefix); id != ids.end() && id->starts_with(prefix); ++id) {
    const auto entry = context_.catalog.get_entries().find(*id);
    if (entry == context_.catalog.get_entries().end()) continue;
    const BlobKind kind = entry->second.kind;
    segment_count += kind == BlobKind::kSegment;
    recomputable_count +=
        kind == BlobKind::kCheckpoint || kind == BlobKind::kComponentTable || kind == BlobKind::kPiece;
    if (kind == BlobKind::kPiece) stall.missing_partitions.insert(entry->second.partition_index);
  }
  if (recomputable_count + segment_count == 0) return;
  if (const std::vector<std::string> nodes = list_unreported_nodes(context_.membership); !nodes.empty()) {
    stall.missing_nodes.insert(nodes.begin(), nodes.end());
    stall.reason += fmt::format(
        "; only a node that has not reported to this coordinator can have a copy of {} blobs: start or "
        "decommission {}",
        recomputable_count + segment_count, format_items(nodes));
    return;
  }
  if (recomputable_count > 0) {
    stall.reason += fmt::format("; every copy of {} blobs of the graph is destroyed", recomputable_count);
    if (last_error_) {
      stall.code = last_error_->get_code();
      stall.reason += fmt::format(", and recomputing them has failed: {}", last_error_->what());
    }
  }
  if (segment_count > 0) {
    stall.code = ErrorCode::kCorrupt;
    stall.reason += fmt::format(
        "; every copy of {} segments is destroyed or cannot be read now, and a committed segment is never "
        "recomputed: the job continues when a disk recovers or is restored; only otherwise delete the job "
        "and "
        "submit it again",
        segment_count);
  }
}

}  // namespace roundtrip
