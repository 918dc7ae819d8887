#include "cluster/coordinator/history/archive_auditor.h"

#include <algorithm>

#include "base/catch_error.h"
#include "cluster/coordinator/replication/garbage_collector.h"

namespace roundtrip {
namespace {

constexpr double kScanSeconds = 0.25;
// The units are those of estimate_load_cost. A running job needs the coordinator's thread, so it limits the
// rate.
constexpr uint64_t kRunningCostMax = 50'000;
constexpr double kBusyCostPerSecond = 10'000;
// A draining node exits at its timeout with every copy that no audit has reached, so a drain has no rate
// limit. It takes half of JobLoader's capacity; the other half holds the jobs that await their eviction.
constexpr uint64_t kDrainRunningCostMax = 100'000;
// An audit ends when the copies have not changed for this many heartbeat intervals, plus this many seconds if
// some are missing.
constexpr double kQuietIntervals = 3;
constexpr double kShortageQuietSeconds = 4;
// An audit keeps its job loaded while surplus copies are removed, unless none has been for this long.
constexpr double kSurplusWaitSecondsMax = 20;
// The same for uncommitted blobs, of which GarbageCollector may have to keep some.
constexpr double kGarbageWaitSecondsMax = 5;
// Added to the stored digest of a job whose uncommitted blobs had to stay because a node was down. That job
// is audited again once all nodes are up, even if the node has no copy of it.
constexpr uint64_t kPendingGarbageOffset = 1;
// Added while the containers of a host are one failure domain, so that the same copies are audited again.
constexpr uint64_t kMergedContainersOffset = 2;
// A job's digest does not show that a link has healed, or that a node with disk space has appeared.
constexpr double kRetrySecondsMin = 30;
constexpr double kRetrySecondsMax = 60;

bool has_draining_node(const Membership& membership) {
  for (NodeIndex node = 0; node < membership.size(); ++node) {
    if (membership[node].is_up && membership[node].is_draining) return true;
  }
  return false;
}

}  // namespace

uint64_t ArchiveAuditor::compute_copy_digest(const Job& job) const {
  return context_.catalog.compute_copy_digest(job.get_id(), job.record.manifest().id()) +
         (repairer_.merges_containers() ? kMergedContainersOffset : 0);
}

std::vector<std::pair<Job*, uint64_t>> ArchiveAuditor::list_changed_jobs() const {
  std::vector<std::pair<Job*, uint64_t>> changed;
  const bool can_collect_garbage = are_all_nodes_up(context_.membership);
  for (Job* job : context_.jobs.list_jobs()) {
    if (!job->record.has_archive()) continue;
    const JobArchive& archive = job->record.archive();
    const uint64_t digest = compute_copy_digest(*job);
    const bool has_same_copies =
        archive.copy_digest() == digest ||
        (archive.copy_digest() == digest + kPendingGarbageOffset && !can_collect_garbage);
    if (!has_same_copies || archive.copy_count() < repairer_.get_full_copy_count())
      changed.emplace_back(job, digest);
  }
  return changed;
}

CopyShortage ArchiveAuditor::compute_shortage() const {
  CopyShortage shortage;
  auto unknown_job_count = std::ranges::count_if(context_.jobs.list_jobs(), [](const Job* job) {
    return !job->is_loaded && !job->record.has_archive();
  });
  for (const auto& [job, digest] : list_changed_jobs()) {
    if (job->is_loaded) continue;
    const auto audit = audit_by_job_.find(job->get_id());
    if (audit != audit_by_job_.end() && audit->second.copy_digest == digest && audit->second.shortage) {
      shortage.add_shortage(*audit->second.shortage);
    } else {
      ++unknown_job_count;
    }
  }
  shortage.under_replicated_count += unknown_job_count;
  if (unknown_job_count > 0) shortage.add_unknown_shortage(context_.membership.size());
  return shortage;
}

void ArchiveAuditor::audit_jobs() {
  const double now = context_.get_time_seconds();
  if (now < scan_time_) return;
  scan_time_ = now + kScanSeconds;
  uint64_t running_cost = 0;
  for (auto entry = audit_by_job_.begin(); entry != audit_by_job_.end();) {
    auto& [job_id, audit] = *entry;
    Job& job = *context_.jobs.find_job_by_id(job_id);
    const bool has_ended = !job.record.has_archive() || (audit.is_running && advance_audit(job, audit));
    if (!has_ended && audit.is_running) running_cost += estimate_load_cost(job);
    entry = has_ended ? audit_by_job_.erase(entry) : std::next(entry);
  }
  start_audits(running_cost);
  reload_recovered_job();
}

// If destroyed copies reappear, the digest matches again and no audit loads the job. But ResultRecovery
// clears the stored loss only of a loaded job.
void ArchiveAuditor::reload_recovered_job() {
  for (Job* job : context_.jobs.list_jobs()) {
    const JobRecord& record = job->record;
    if (!record.has_result_loss() || !record.has_archive() ||
        record.archive().copy_digest() != compute_copy_digest(*job)) {
      reloaded_job_ids_.erase(job->get_id());
      continue;
    }
    if (reloaded_job_ids_.contains(job->get_id()) || catch_error([&] { loader_.request_job(*job); }))
      continue;
    if (!job->is_loaded) return;
    reloaded_job_ids_.insert(job->get_id());
  }
}

void ArchiveAuditor::start_audits(uint64_t running_cost) {
  const double now = context_.get_time_seconds();
  const bool is_draining = has_draining_node(context_.membership);
  const bool is_rate_limited = context_.running_job != nullptr && !is_draining;
  const uint64_t running_cost_max = is_draining ? kDrainRunningCostMax : kRunningCostMax;
  std::vector<std::pair<Job*, uint64_t>> changed = list_changed_jobs();
  std::ranges::stable_sort(changed, {}, [this](const auto& entry) {
    return std::pair(!entry.first->is_loaded, audit_by_job_[entry.first->get_id()].change_time);
  });
  for (const auto& [job, digest] : changed) {
    if (running_cost >= running_cost_max || (is_rate_limited && now < busy_start_time_)) return;
    Audit& audit = audit_by_job_[job->get_id()];
    const bool is_retry = audit.copy_digest == digest;
    if (audit.is_running || (is_retry && now < audit.change_time + audit.retry_seconds)) continue;
    if (!is_retry) audit = {.copy_digest = digest};
    audit.is_running = true;
    audit.change_time = now;
    audit.change_scan_count = repairer_.get_scan_count();
    running_cost += estimate_load_cost(*job);
    busy_start_time_ = now + static_cast<double>(estimate_load_cost(*job)) / kBusyCostPerSecond;
  }
}

bool ArchiveAuditor::advance_audit(Job& job, Audit& audit) {
  if (catch_error([&] { loader_.request_job(job); })) {
    postpone_audit(audit, std::nullopt);
    return false;
  }
  const double now = context_.get_time_seconds();
  const uint64_t digest = compute_copy_digest(job);
  // A scan counts only if it began after the job was loaded.
  const bool was_loaded = std::exchange(audit.is_job_loaded, job.is_loaded);
  if (std::exchange(audit.copy_digest, digest) != digest || !was_loaded || !job.is_loaded) {
    audit.change_time = now;
    audit.change_scan_count = repairer_.get_scan_count();
  }
  if (audit.change_scan_count == repairer_.get_scan_count() && repairer_.is_scan_outdated()) return false;
  const CopyShortage shortage = repairer_.get_job_shortage(job.get_id());
  if (shortage.pending_count > 0) return false;
  // Once no draining node is needed for this job, the waits below would only delay the other audits. The
  // digest is not committed, so the audit is repeated.
  const auto is_draining = [this](NodeIndex node) { return context_.membership[node].is_draining; };
  if (job.is_loaded && has_draining_node(context_.membership) &&
      std::ranges::none_of(shortage.undrained_nodes, is_draining)) {
    postpone_audit(audit, shortage);
    return false;
  }
  const bool has_all_copies = shortage.under_replicated_count == 0;
  if (now < audit.change_time + kQuietIntervals * context_.membership.get_heartbeat_interval_seconds() +
                (has_all_copies ? 0 : kShortageQuietSeconds)) {
    return false;
  }
  if (has_all_copies) {
    if (now < audit.change_time + kSurplusWaitSecondsMax && surplus_.has_surplus_copies(job.get_id()))
      return false;
    const bool has_garbage = has_uncommitted_blobs(context_.catalog, job);
    const bool is_garbage_pending = has_garbage && !are_all_nodes_up(context_.membership);
    if (has_garbage && !is_garbage_pending && now < audit.change_time + kGarbageWaitSecondsMax) return false;
    context_.jobs.commit_audit(job, is_garbage_pending ? digest + kPendingGarbageOffset : digest,
                               repairer_.get_full_copy_count());
  } else {
    postpone_audit(audit, shortage);
  }
  return has_all_copies;
}

void ArchiveAuditor::postpone_audit(Audit& audit, std::optional<CopyShortage> shortage) const {
  audit.is_running = audit.is_job_loaded = false;
  audit.shortage = std::move(shortage);
  audit.retry_seconds = std::clamp(2 * audit.retry_seconds, kRetrySecondsMin, kRetrySecondsMax);
}

}  // namespace roundtrip
