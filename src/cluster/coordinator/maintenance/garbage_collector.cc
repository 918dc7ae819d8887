#include "cluster/coordinator/maintenance/garbage_collector.h"

#include <algorithm>

namespace roundtrip {
namespace {

constexpr double kScanSeconds = 0.25;
constexpr int kBlobsPerCommandMax = 10000;
constexpr double kInventoryDelayIntervals = 3;

}  // namespace

void GarbageCollector::collect_garbage() {
  if (scan_limiter_.is_due(kScanSeconds)) scan_limiter_.run_scan([this] { request_deletions(); });
}

void GarbageCollector::request_deletions() {
  const double now = context_.get_time_seconds();
  std::map<NodeIndex, NodeCommand> commands;
  for (const std::string& id : context_.catalog.get_uncommitted_ids()) {
    const std::optional<BlobId> parts = try_parse_blob_id(id);
    const Job* job = parts ? context_.jobs.find_job_by_id(parts->job_id) : nullptr;
    if (job == nullptr) continue;
    const bool is_job_deleted = job->record.is_deleted();
    if (!is_job_deleted && (job->record.is_imported() || parts->epoch > context_.term.epoch() ||
                            context_.is_attempt_open(parts->attempt_id))) {
      continue;
    }
    for (const NodeIndex node : context_.catalog.list_live_holders(id)) {
      if (now < quiet_end_times_[node]) continue;
      DeleteBlobsCommand& deletion = *commands[node].mutable_delete_blobs();
      if (!is_job_deleted) {
        if (deletion.blob_ids_size() < kBlobsPerCommandMax) deletion.add_blob_ids(id);
      } else if (std::ranges::find(deletion.job_ids(), parts->job_id) == deletion.job_ids().end()) {
        deletion.add_job_ids(parts->job_id);
      }
    }
  }
  for (NodeIndex node = 0; node < context_.membership.size(); ++node) {
    const Member& member = context_.membership[node];
    for (const std::string& job_id : member.jobs_of_dropped_copies) {
      const Job* job = context_.jobs.find_job_by_id(job_id);
      if (job != nullptr && job->record.is_deleted() && member.is_up && now >= quiet_end_times_[node]) {
        commands[node].mutable_delete_blobs()->add_job_ids(job_id);
      }
    }
  }
  if (commands.empty()) return;

  for (const auto& [node, command] : commands) quiet_end_times_[node] = now + kLongCommandTimeoutSeconds;
  context_.environment.confirm_writes([this, commands = std::move(commands)] {
    for (const auto& [node, command] : commands) {
      context_.send_command(node, command, kLongCommandTimeoutSeconds, [this, node](auto&&...) {
        quiet_end_times_[node] =
            context_.get_time_seconds() +
            kInventoryDelayIntervals * context_.membership.get_heartbeat_interval_seconds();
      });
    }
  });
}

}  // namespace roundtrip
