#include "cluster/coordinator/replication/copy_verifier.h"

#include <algorithm>

namespace roundtrip {
namespace {

// The commands per node. Each blocks one of its threads, and an overdue one may do so for good.
constexpr ptrdiff_t kTimelyCountMax = 4;
constexpr size_t kRunningCountMax = 16;
constexpr double kOverdueSeconds = 60;
constexpr double kRetrySeconds = 10;
constexpr size_t kQueuedCountMax = 10000;

}  // namespace

bool CopyVerifier::is_being_removed(const Member& member) const {
  return member.is_up &&
         (reason_ == LeaveReason::kDrain ? member.is_draining : member.record.is_decommissioned());
}

void CopyVerifier::reset_verifications() {
  for (auto& [node, verifications] : verifications_by_node_) {
    verifications.verified_ids.clear();
    verifications.retry_time_by_id.clear();
  }
}

void CopyVerifier::start_scan() {
  for (auto& [node, verifications] : verifications_by_node_) verifications.queued_ids.clear();
  has_leaving_node_ = false;
  for (NodeIndex node = 0; node < context_.membership.size(); ++node)
    has_leaving_node_ |= is_being_removed(context_.membership[node]);
  if (!has_leaving_node_) reset_verifications();
}

std::vector<NodeIndex> CopyVerifier::check_blob(const std::string& id, const CatalogEntry& entry) {
  if (!has_leaving_node_ || entry.kind == BlobKind::kSupersededSegment) return {};
  std::vector<NodeIndex> leaving_nodes;
  std::vector<NodeIndex> unverified_nodes;
  unsigned verified_count = 0;
  for (const CatalogEntry::Copy& copy : entry.copies) {
    const Member& member = context_.membership[copy.node];
    if (is_being_removed(member)) leaving_nodes.push_back(copy.node);
    if (!member.is_up || member.is_leaving() || copy.is_being_deleted) continue;
    if (verifications_by_node_[copy.node].verified_ids.contains(id)) {
      ++verified_count;
    } else {
      unverified_nodes.push_back(copy.node);
    }
  }
  // Repairer keeps the holders of a blob that has too few copies.
  if (leaving_nodes.empty() || unverified_nodes.empty() || verified_count >= context_.copy_count) return {};
  for (const NodeIndex node : unverified_nodes) {
    std::deque<std::string>& queued_ids = verifications_by_node_[node].queued_ids;
    if (queued_ids.size() < kQueuedCountMax) queued_ids.push_back(id);
  }
  return leaving_nodes;
}

bool CopyVerifier::can_start_verification(const NodeVerifications& verifications) const {
  const auto is_timely = [now = context_.get_time_seconds()](const auto& entry) {
    return now < entry.second + kOverdueSeconds;
  };
  return verifications.start_time_by_id.size() < kRunningCountMax &&
         std::ranges::count_if(verifications.start_time_by_id, is_timely) < kTimelyCountMax;
}

void CopyVerifier::start_verifications() {
  if (!has_leaving_node_) return;
  for (auto& [node, verifications] : verifications_by_node_) {
    for (std::deque<std::string>& ids = verifications.queued_ids;
         !ids.empty() && can_start_verification(verifications); ids.pop_front()) {
      start_verification(node, ids.front());
    }
  }
}

// A holder replaces a copy that fails the verification.
void CopyVerifier::start_verification(NodeIndex node, const std::string& id) {
  NodeVerifications& verifications = verifications_by_node_[node];
  const double now = context_.get_time_seconds();
  const auto entry = context_.catalog.get_entries().find(id);
  const auto retry = verifications.retry_time_by_id.find(id);
  if (entry == context_.catalog.get_entries().end() || entry->second.kind == BlobKind::kUncommitted ||
      !entry->second.has_copy(node) || !context_.membership[node].is_up ||
      (retry != verifications.retry_time_by_id.end() && now < retry->second) ||
      verifications.verified_ids.contains(id) || !verifications.start_time_by_id.emplace(id, now).second) {
    return;
  }
  NodeCommand command;
  command.set_verifies_copy(true);
  BlobRef& blob = *command.mutable_copy_blob();
  blob.set_id(id);
  blob.set_size(entry->second.size);
  blob.set_checksum(entry->second.checksum);
  context_.catalog.refresh_replicas(blob);
  const auto on_reply = [this, id, &verifications](const std::optional<Error>& error, const CommandReply&) {
    verifications.start_time_by_id.erase(id);
    if (error) {
      verifications.retry_time_by_id[id] = context_.get_time_seconds() + kRetrySeconds;
    } else {
      verifications.verified_ids.insert(id);
    }
  };
  context_.send_command(node, std::move(command), kLongCommandTimeoutSeconds, on_reply);
}

}  // namespace roundtrip
