#include "cluster/coordinator/replication/drain_tracker.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/catch_error.h"
#include "storage/blob_id.h"

namespace roundtrip {
namespace {

constexpr double kScanSeconds = 0.05;
constexpr size_t kStayingCopyCountMin = 2;

bool is_staying(const Member& member) { return member.is_up && !member.is_leaving(); }

size_t count_failure_domains(const ReplicationPolicy& policy, const std::vector<NodeIndex>& nodes) {
  std::set<std::string_view> domains;
  for (const NodeIndex node : nodes) domains.insert(policy.get_domain(node));
  return domains.size();
}

}  // namespace

void DrainTracker::record_heartbeat(NodeIndex node, bool is_draining) {
  context_.membership.set_draining(node, is_draining);
  if (!is_draining) {
    start_time_by_node_.erase(node);
  } else if (start_time_by_node_.try_emplace(node, context_.get_time_seconds()).second) {
    drained_nodes_.clear();
    context_.membership.record_warning(node, "it has received SIGTERM");
    spdlog::info("node_draining node={}", context_.membership[node].get_address());
  }
}

void DrainTracker::check_draining_nodes() {
  std::erase_if(start_time_by_node_, [this](const auto& entry) {
    return !context_.membership[entry.first].is_up && !context_.membership.has_recent_heartbeat(entry.first);
  });
  if (start_time_by_node_.empty()) {
    waiting_nodes_by_job_.clear();
    return verifier_.reset_verifications();
  }
  if (scan_limiter_.is_due(kScanSeconds)) scan_limiter_.run_scan([this] { find_drained_nodes(); });
  // The reads would slow the copies that matter most.
  if (!has_blob_without_staying_copy_) verifier_.start_verifications();
}

void DrainTracker::find_drained_nodes() {
  const Membership& membership = context_.membership;
  const ReplicationPolicy policy(membership, context_.copy_count, membership.list_usable_nodes());
  scanned_shortage_version_ = context_.catalog.get_shortage_version();
  verifier_.start_scan();
  has_blob_without_staying_copy_ = false;
  drained_nodes_.clear();
  for (const auto& [node, start_time] : start_time_by_node_) drained_nodes_.insert(node);
  std::vector<NodeIndex> staying_nodes;
  for (NodeIndex node = 0; node < membership.size(); ++node) {
    if (is_staying(membership[node])) staying_nodes.push_back(node);
  }
  const size_t required_count = std::min(kStayingCopyCountMin, count_failure_domains(policy, staying_nodes));
  if (required_count == 0) return;

  for (const NodeIndex node : context_.draining_sync_sources) drained_nodes_.erase(node);
  // The catalog lacks the blobs of the jobs that are not loaded.
  const std::set<NodeIndex> unaudited_nodes = auditor_.compute_shortage().undrained_nodes;
  for (const NodeIndex node : unaudited_nodes) drained_nodes_.erase(node);
  std::erase_if(waiting_nodes_by_job_, [this](const auto& entry) {
    const Job* job = context_.jobs.find_job_by_id(entry.first);
    return job == nullptr || job->is_loaded;
  });
  for (const auto& [id, entry] : context_.catalog.get_entries()) {
    if (entry.kind != BlobKind::kUncommitted) scan_blob(id, entry, policy, required_count);
  }
  for (const auto& [job_id, nodes] : waiting_nodes_by_job_) {
    for (const NodeIndex node : nodes) drained_nodes_.erase(node);
    // The audits find the missing copies, so their jobs take precedence for the loader's memory.
    if (Job* job = context_.jobs.find_job_by_id(job_id); job != nullptr && unaudited_nodes.empty())
      catch_error([&] { loader_.request_job(*job); });
  }
}

void DrainTracker::scan_blob(const std::string& id, const CatalogEntry& entry,
                             const ReplicationPolicy& policy, size_t required_count) {
  const Membership& membership = context_.membership;
  const auto is_draining = [&](const CatalogEntry::Copy& copy) { return membership[copy.node].is_draining; };
  if (std::ranges::none_of(entry.copies, is_draining)) return;
  for (const NodeIndex node : verifier_.check_blob(id, entry))
    waiting_nodes_by_job_[std::string(get_job_prefix(id))].insert(node);
  const auto is_staying_copy = [&](const CatalogEntry::Copy& copy) {
    return is_staying(membership[copy.node]) && !copy.is_being_deleted;
  };
  for (const CatalogEntry::Copy& draining_copy : entry.copies) {
    if (membership[draining_copy.node].is_up && std::ranges::none_of(entry.copies, is_staying_copy))
      has_blob_without_staying_copy_ = true;
    if (!drained_nodes_.contains(draining_copy.node)) continue;
    // A holder that has not reported since may have failed, or have received the same signal.
    std::vector<NodeIndex> holders;
    for (const CatalogEntry::Copy& copy : entry.copies) {
      if (is_staying_copy(copy) &&
          membership[copy.node].heartbeat_time > start_time_by_node_.at(draining_copy.node))
        holders.push_back(copy.node);
    }
    if (count_failure_domains(policy, holders) < required_count) drained_nodes_.erase(draining_copy.node);
  }
}

// Every drain needs the coordinator, and the coordinator needs a majority of the seeds.
bool DrainTracker::is_needed_by_other_drain(NodeIndex node) const {
  const Membership& membership = context_.membership;
  const bool is_coordinator = membership[node].get_address() == context_.term.node();
  if (!is_coordinator && !membership.is_seed(membership[node])) return false;
  for (NodeIndex other = 0; other < membership.size(); ++other) {
    const Member& member = membership[other];
    if (other == node || !member.is_up) continue;
    // A node that has not reported since may have received the same signal.
    if (member.is_draining ? is_coordinator || !membership.is_seed(member) || !drained_nodes_.contains(other)
                           : member.heartbeat_time <= start_time_by_node_.at(node)) {
      return true;
    }
  }
  return false;
}

bool DrainTracker::try_release_node(NodeIndex node) {
  if (!start_time_by_node_.contains(node) || !drained_nodes_.contains(node) ||
      scanned_shortage_version_ != context_.catalog.get_shortage_version() ||
      is_needed_by_other_drain(node)) {
    return false;
  }
  context_.membership.mark_down(node, "it is drained");
  return true;
}

}  // namespace roundtrip
