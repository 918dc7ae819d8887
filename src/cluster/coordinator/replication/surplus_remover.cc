#include "cluster/coordinator/replication/surplus_remover.h"

#include <algorithm>

#include "storage/blob_id.h"

namespace roundtrip {
namespace {

constexpr double kScanSeconds = 5;
// A node that has just returned may go down again.
constexpr double kStableMembershipSeconds = 10;
constexpr double kRetrySeconds = 600;
// Each confirmation blocks a thread of its node.
constexpr size_t kRemovalCountMax = 4;
constexpr size_t kQueuedCountMax = 10000;

}  // namespace

void SurplusRemover::remove_surplus_copies() {
  const double now = context_.get_time_seconds();
  const uint64_t version = context_.membership.get_version();
  if (std::exchange(membership_version_, version) != version) {
    membership_change_time_ = now;
    queued_ids_.clear();
  }
  if (now < membership_change_time_ + kStableMembershipSeconds) return;
  if (queued_ids_.empty() && scan_limiter_.is_due(kScanSeconds))
    scan_limiter_.run_scan([this] { scan_catalog(); });
  const auto& entries = context_.catalog.get_entries();
  for (; !queued_ids_.empty() && removal_by_id_.size() < kRemovalCountMax; queued_ids_.pop_front()) {
    const auto position = entries.find(queued_ids_.front());
    if (position == entries.end() || removal_by_id_.contains(position->first) || !placement_) continue;
    const auto& [id, entry] = *position;
    if (const auto keepers = plan_keepers(id, entry, *placement_)) confirm_keepers(id, entry, *keepers);
  }
}

bool SurplusRemover::has_surplus_copies(const std::string& job_id) const {
  const Placement placement(context_.membership, context_.copy_count);
  return std::ranges::any_of(context_.catalog.list_job_entries(job_id), [&](const auto& entry) {
    return plan_keepers(entry.first, entry.second, placement).has_value();
  });
}

// Manifests are small, and their number of copies grows when their job is archived. The readers of a running
// job's blobs have lists of holders.
std::optional<std::vector<NodeIndex>> SurplusRemover::plan_keepers(const std::string& id,
                                                                   const CatalogEntry& entry,
                                                                   const Placement& placement) const {
  const bool is_result = entry.kind == BlobKind::kSegment || entry.kind == BlobKind::kSupersededSegment ||
                         entry.kind == BlobKind::kComponentTable || entry.kind == BlobKind::kPiece;
  if (!is_result || retry_time_by_id_.contains(id) ||
      (context_.running_job != nullptr && context_.running_job->get_id() == get_job_prefix(id)))
    return std::nullopt;
  std::vector<NodeIndex> holders;
  for (const CatalogEntry::Copy& copy : entry.copies) {
    const Member& member = context_.membership[copy.node];
    if (copy.is_in_inventory && member.is_up && !member.is_leaving()) holders.push_back(copy.node);
  }
  return placement.select_keepers(entry.kind, entry.size, holders);
}

void SurplusRemover::scan_catalog() {
  std::erase_if(retry_time_by_id_,
                [now = context_.get_time_seconds()](const auto& entry) { return entry.second <= now; });
  if (context_.catalog.get_entries().empty()) return;
  const Placement& placement = placement_.emplace(context_.membership, context_.copy_count);
  for (const auto& [id, entry] : context_.catalog.get_entries()) {
    if (queued_ids_.size() == kQueuedCountMax) break;
    if (plan_keepers(id, entry, placement)) queued_ids_.push_back(id);
  }
}

// Each keeper reads its copy, because its inventory still lists a file that was damaged since the last scrub.
// A keeper without an intact copy fetches one.
void SurplusRemover::confirm_keepers(const std::string& id, const CatalogEntry& entry,
                                     const std::vector<NodeIndex>& keepers) {
  NodeCommand command;
  command.set_verifies_copy(true);
  BlobRef& blob = *command.mutable_copy_blob();
  blob.set_id(id);
  blob.set_size(entry.size);
  blob.set_checksum(entry.checksum);
  context_.catalog.refresh_replicas(blob);
  Removal& removal = removal_by_id_[id] = {.pending_count = keepers.size()};
  for (const NodeIndex node : keepers) {
    removal.session_by_keeper[node] = context_.membership[node].session;
    const auto on_reply = [this, id, node, &removal](const std::optional<Error>& error, const CommandReply&) {
      removal.has_failed |= error.has_value();
      if (!error) context_.catalog.add_copy(id, node);
      if (--removal.pending_count == 0)
        context_.environment.confirm_writes([this, id] { delete_other_copies(id); });
    };
    context_.send_command(node, command, kLongCommandTimeoutSeconds, on_reply);
  }
}

void SurplusRemover::delete_other_copies(const std::string& id) {
  Removal& removal = removal_by_id_.at(id);
  const std::vector<NodeIndex> holders = context_.catalog.list_live_holders(id);
  const bool are_keepers_intact = std::ranges::all_of(removal.session_by_keeper, [&](const auto& keeper) {
    const Member& member = context_.membership[keeper.first];
    return member.session == keeper.second && !member.is_leaving() &&
           std::ranges::count(holders, keeper.first) > 0;
  });
  if (removal.has_failed) retry_time_by_id_[id] = context_.get_time_seconds() + kRetrySeconds;
  NodeCommand command;
  command.mutable_delete_blobs()->add_blob_ids(id);
  for (const NodeIndex node : holders) {
    if (removal.has_failed || !are_keepers_intact || removal.session_by_keeper.contains(node)) continue;
    context_.catalog.begin_deletion(id, node);
    ++removal.pending_count;
    const auto on_reply = [this, id, node, &removal](const std::optional<Error>& error, const CommandReply&) {
      context_.catalog.end_deletion(id, node, !error);
      if (error) retry_time_by_id_[id] = context_.get_time_seconds() + kRetrySeconds;
      if (--removal.pending_count == 0) removal_by_id_.erase(id);
    };
    context_.send_command(node, command, kLongCommandTimeoutSeconds, on_reply);
  }
  if (removal.pending_count == 0) removal_by_id_.erase(id);
}

}  // namespace roundtrip
