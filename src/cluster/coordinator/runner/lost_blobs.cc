#include "cluster/coordinator/runner/lost_blobs.h"

#include <algorithm>

#include "cluster/coordinator/state/segment_index.h"

namespace roundtrip {
namespace {

constexpr double kScanSeconds = 0.25;

}  // namespace

void LostBlobs::update_timeouts() {
  if (job_.checkpoint.has_partition()) {
    unreachable_time_by_id_.clear();
    has_timed_out_blob_ = false;
    return;
  }
  const std::pair versions(context_.membership.get_version(), context_.catalog.get_version());
  if ((versions == scanned_versions_ && unreachable_time_by_id_.empty()) ||
      !scan_limiter_.is_due(kScanSeconds))
    return;
  scanned_versions_ = versions;
  scan_limiter_.run_scan([this] {
    std::map<std::string, double> previous_times = std::exchange(unreachable_time_by_id_, {});
    has_timed_out_blob_ = false;
    visit_phase_blobs(job_.checkpoint, [&](const BlobRef& blob, BlobKind, uint32_t) {
      if (context_.catalog.is_reachable(blob)) return;
      unreachable_time_by_id_.insert(
          *previous_times.try_emplace(blob.id(), context_.get_time_seconds()).first);
      has_timed_out_blob_ |= has_timed_out(blob.id());
    });
  });
}

bool LostBlobs::has_timed_out(const std::string& blob_id) const {
  const auto entry = unreachable_time_by_id_.find(blob_id);
  return entry != unreachable_time_by_id_.end() &&
         context_.get_time_seconds() >= entry->second + context_.environment.get_dead_timeout_seconds();
}

bool LostBlobs::contains(const BlobRef& blob) const {
  return context_.lost_blob_ids.contains(blob.id()) ||
         (has_timed_out(blob.id()) && !context_.catalog.is_reachable(blob));
}

size_t LostBlobs::count_destroyed_blobs(const std::function<bool(BlobKind)>& is_counted) const {
  const std::string prefix = job_.get_id() + "/";
  const std::set<std::string>& ids = context_.lost_blob_ids;
  size_t count = 0;
  for (auto id = ids.lower_bound(prefix); id != ids.end() && id->starts_with(prefix); ++id) {
    const auto entry = context_.catalog.get_entries().find(*id);
    count += entry != context_.catalog.get_entries().end() && is_counted(entry->second.kind);
  }
  return count;
}

bool LostBlobs::may_have_graph_blob() const {
  return has_timed_out_blob_ || count_destroyed_blobs([](BlobKind kind) {
                                  return kind != BlobKind::kSegment && kind != BlobKind::kSupersededSegment;
                                }) > 0;
}

size_t LostBlobs::count_segments() const {
  return count_destroyed_blobs([](BlobKind kind) { return kind == BlobKind::kSegment; });
}

bool LostBlobs::has_piece() const {
  bool is_piece_lost = false;
  visit_phase_blobs(job_.checkpoint, [&](const BlobRef& blob, BlobKind kind, uint32_t) {
    is_piece_lost |= kind == BlobKind::kPiece && contains(blob);
  });
  return is_piece_lost;
}

std::vector<uint32_t> LostBlobs::list_ranges() const {
  std::vector<uint32_t> range_indexes;
  const SegmentIndex segments(job_);
  const auto is_lost = [this](const SearchResult* result) { return contains(result->segment()); };
  for (uint32_t index = 0; index < job_.ledger.get_ranges().size(); ++index) {
    if (job_.ledger.get_ranges()[index].is_finished() &&
        std::ranges::any_of(segments.list_current_results(index), is_lost)) {
      range_indexes.push_back(index);
    }
  }
  return range_indexes;
}

std::vector<std::string> list_unreported_nodes(const Membership& membership) {
  std::vector<std::string> addresses;
  for (NodeIndex node = 0; node < membership.size(); ++node) {
    const Member& member = membership[node];
    if (member.session == 0 && !member.record.is_decommissioned()) addresses.push_back(member.get_address());
  }
  return addresses;
}

}  // namespace roundtrip
