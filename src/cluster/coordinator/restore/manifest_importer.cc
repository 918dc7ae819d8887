#include "cluster/coordinator/restore/manifest_importer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <utility>
#include <vector>

#include "cluster/coordinator/job_report.h"
#include "cluster/coordinator/state/manifest.h"
#include "cluster/job_status.h"

namespace roundtrip {
namespace {

constexpr double kScanSeconds = 0.25;
constexpr double kRetrySeconds = 2;
// A read without progress for this long no longer delays the clients.
constexpr double kReadSecondsMax = 3;
// The reads of one manifest that follow each other at once, from its holders in turn, while the clients wait.
constexpr size_t kImmediateReadCountMax = 4;
constexpr double kNoRetryTime = std::numeric_limits<double>::infinity();

}  // namespace

void ManifestImporter::import_manifests() {
  transfer_.check_node();
  const double now = context_.get_time_seconds();
  // No job may run between a node's first report and the scan of its manifests.
  const uint64_t membership_version = context_.membership.get_version();
  if (std::exchange(scanned_membership_version_, membership_version) != membership_version ||
      now >= scan_time_) {
    scan_time_ = now + kScanSeconds;
    find_unread_manifests();
  }
  const std::set<std::string>& blob_ids = newer_ids_.empty() ? older_ids_ : newer_ids_;
  if (transfer_.is_running() || blob_ids.empty()) return;
  const std::string blob_id = *blob_ids.rbegin();
  const Job* job = context_.jobs.find_job_by_id(std::string(get_job_prefix(blob_id)));
  if (job == nullptr || job->is_loaded || job->record.has_archive()) read_manifest(blob_id);
}

void ManifestImporter::import_deletion(const std::string& job_id) {
  Job* job = context_.jobs.find_job_by_id(job_id);
  if (job == nullptr) return context_.jobs.add_tombstone(job_id);
  if (job->record.is_deleted()) return;
  runner_.stop_job(*job);
  context_.jobs.delete_job(*job);
}

bool ManifestImporter::is_import_pending() const {
  return !newer_ids_.empty() && transfer_.get_idle_seconds() < kReadSecondsMax;
}

bool ManifestImporter::is_read_due(const std::string& blob_id) const {
  const auto retry = retry_time_by_id_.find(blob_id);
  return (retry == retry_time_by_id_.end() || context_.get_time_seconds() >= retry->second) &&
         !context_.catalog.list_live_holders(blob_id).empty();
}

bool ManifestImporter::is_blob_available(const std::string& blob_id) const {
  return !context_.collected_blob_ids.contains(blob_id) &&
         !context_.catalog.list_live_holders(blob_id).empty();
}

ManifestImporter::OtherRun ManifestImporter::inspect_other_run(const JobManifest& manifest,
                                                               bool is_earlier) const {
  OtherRun run{is_earlier};
  const auto check_blob = [&](const BlobRef& blob, BlobKind, uint32_t) {
    if (!is_blob_available(blob.id())) run.unavailable_blob_id = blob.id();
  };
  visit_result_blobs(replay_manifest(manifest), check_blob);
  if (manifest.checkpoint().has_exclusions())
    check_blob(manifest.checkpoint().exclusions().blob(), BlobKind::kExclusions, 0);
  return run;
}

// Clients have seen both results. The earlier has precedence, but only a whole one replaces another.
bool ManifestImporter::should_replace_result(const OtherRun& run, const Job& job) const {
  if (!run.unavailable_blob_id.empty() && !is_blob_available(run.unavailable_blob_id)) return false;
  const std::string prefix = job.get_id() + "/";
  const std::set<std::string>& lost_ids = context_.lost_blob_ids;
  return run.is_earlier ||
         !std::all_of(lost_ids.lower_bound(prefix), lost_ids.lower_bound(get_prefix_end(prefix)),
                      [](const std::string& id) { return is_manifest_id(id); });
}

// Whether this coordinator wrote `manifest` for a run that an earlier one has replaced since.
bool ManifestImporter::is_replaced_run(const BlobId& manifest, const Job* job) const {
  return job != nullptr && job->record.state() == JOB_COMPLETE && job->record.is_imported() &&
         !context_.is_attempt_open(manifest.attempt_id) && is_later_manifest_name(manifest.name, *job);
}

void ManifestImporter::find_unread_manifests() {
  newer_ids_.clear();
  older_ids_.clear();
  outdated_job_ids_.clear();
  const auto is_retained = [this](const CatalogEntry::Copy& copy) {
    const Member& member = context_.membership[copy.node];
    return member.is_up || !member.record.is_decommissioned();
  };
  for (const std::string& id : context_.catalog.get_uncommitted_ids()) {
    const std::optional<BlobId> parts = is_manifest_id(id) ? try_parse_blob_id(id) : std::nullopt;
    if (!parts) continue;
    const Job* job = context_.jobs.find_job_by_id(parts->job_id);
    const bool is_damaged = job != nullptr && job->damage;
    if (!is_damaged &&
        (is_redundant(id) || (context_.is_own_attempt(parts->attempt_id) && !is_replaced_run(*parts, job))))
      continue;
    if (job != nullptr && (job->record.is_deleted() || job->has_only_record())) continue;
    const auto retry = retry_time_by_id_.find(id);
    if (retry != retry_time_by_id_.end() && retry->second == kNoRetryTime) continue;
    if (const auto run = other_run_by_id_.find(id);
        run != other_run_by_id_.end() && job != nullptr && !is_damaged) {
      if (should_replace_result(run->second, *job) && is_read_due(id)) older_ids_.insert(id);
      continue;
    }
    const bool is_newer = job == nullptr || is_damaged || is_later_manifest_name(parts->name, *job);
    if (is_newer && std::ranges::any_of(context_.catalog.get_entries().at(id).copies, is_retained))
      outdated_job_ids_.insert(parts->job_id);
    if (!is_read_due(id)) continue;
    (is_newer ? newer_ids_ : older_ids_).insert(id);
  }
  // Only the archived jobs can be many, so no request waits for those.
  for (const Job* job : context_.jobs.list_jobs()) {
    const std::string& id = job->record.manifest().id();
    if (job->record.is_unverified() && is_read_due(id))
      (job->record.has_archive() ? older_ids_ : newer_ids_).insert(id);
  }
}

void ManifestImporter::read_manifest(const std::string& blob_id) {
  const auto on_reply = [this, blob_id](const std::optional<Error>& error, const BlobRef& blob,
                                        const std::string& contents) {
    if (error && ++read_failure_count_by_id_[blob_id] < kImmediateReadCountMax) return;
    newer_ids_.erase(blob_id);
    older_ids_.erase(blob_id);
    JobManifest manifest;
    if (error) {
      retry_time_by_id_[blob_id] = context_.get_time_seconds() + kRetrySeconds;
    } else if (manifest.ParseFromString(contents) && has_known_format(manifest)) {
      apply_manifest(blob, manifest);
      scan_time_ = 0;
    } else {
      spdlog::error("manifest_unreadable blob={}", blob_id);
      retry_time_by_id_[blob_id] = kNoRetryTime;
    }
  };
  const std::vector<NodeIndex> holders = context_.catalog.list_live_holders(blob_id);
  if (holders.empty())
    return on_reply(Error(ErrorCode::kUnavailable, "no holder of {} is up", blob_id), {}, {});
  transfer_.start_read(holders[read_failure_count_by_id_[blob_id] % holders.size()], blob_id, on_reply);
}

// A name is reused only after a deletion, so its earlier job has no blobs, and would stall and block the
// queue.
void ManifestImporter::cancel_predecessor(const JobManifest& manifest) {
  Job* job = context_.jobs.find_job_by_name(manifest.checkpoint().spec().name());
  if (job == nullptr || is_terminal_state(job->record.state()) ||
      job->record.submit_sequence() >= manifest.record().submit_sequence()) {
    return;
  }
  runner_.stop_job(*job);
  context_.jobs.change_state(*job, JOB_CANCELLED);
}

// After a loss of the metadata, it would not have room for the commits of all jobs at once.
bool ManifestImporter::try_import_as_archived(const BlobRef& blob, const JobManifest& manifest) {
  JobStore& jobs = context_.jobs;
  if (manifest.record().state() != JOB_COMPLETE ||
      jobs.list_unarchived_complete_jobs().size() < jobs.get_limits().unarchived_job_count_max) {
    return false;
  }
  const std::optional<JobArchive> archive = try_make_job_archive(context_, replay_manifest(manifest));
  if (archive) jobs.import_archived_job(manifest.record(), blob, *archive);
  return archive.has_value();
}

void ManifestImporter::verify_job(Job& job, const BlobRef& blob, const JobManifest& manifest) {
  JobStore& jobs = context_.jobs;
  // The releases without checksums could complete a job without its last manifest.
  if (manifest.record().state() != JOB_COMPLETE) return jobs.commit_verification(job);
  if (!job.record.has_archive()) {
    if (has_same_result(manifest, job)) return jobs.commit_verification(job);
    jobs.import_job(manifest);
  } else {
    const std::optional<JobArchive> archive = try_make_job_archive(context_, replay_manifest(manifest));
    if (!archive || has_same_result(*archive, job.record.archive())) return jobs.commit_verification(job);
    jobs.import_archived_job(manifest.record(), blob, *archive);
  }
  spdlog::critical("job_metadata_damaged job_id={} error=\"it differs from manifest {}\"", job.get_id(),
                   blob.id());
  context_.invalidate_job_caches();
}

void ManifestImporter::apply_manifest(const BlobRef& blob, JobManifest& manifest) {
  const std::string& blob_id = blob.id();
  Job* job = context_.jobs.find_job_by_id(manifest.record().job_id());
  if (job != nullptr && job->record.is_unverified() && job->record.manifest().id() == blob_id)
    return verify_job(*job, blob, manifest);
  if (job != nullptr && !job->is_loaded) return;
  ManifestOrder order = job == nullptr ? ManifestOrder::kNewer : compare_manifest(manifest, *job);
  other_run_by_id_.erase(blob_id);
  if (job != nullptr && manifest.record().state() == JOB_COMPLETE && order != ManifestOrder::kContained &&
      (job->record.state() == JOB_COMPLETE || (!job->damage && would_discard_commits(manifest, *job)))) {
    const OtherRun run = inspect_other_run(manifest, order == ManifestOrder::kNewer);
    if (!should_replace_result(run, *job)) {
      spdlog::warn("manifest_diverges blob={} unavailable_blob={:?}", blob_id, run.unavailable_blob_id);
      other_run_by_id_[blob_id] = run;
      return;
    }
    // Those manifests describe the run that is replaced.
    std::erase_if(redundant_ids_, [&](const std::string& id) { return get_job_prefix(id) == job->get_id(); });
    order = ManifestOrder::kNewer;
  }
  if (order == ManifestOrder::kDivergent) {
    spdlog::warn("manifest_diverges blob={}", blob_id);
    retry_time_by_id_[blob_id] = kNoRetryTime;
    return;
  }
  if (order == ManifestOrder::kNewer) {
    if (job != nullptr) runner_.stop_job(*job);
    cancel_predecessor(manifest);
    context_.jobs.resolve_name_conflict(manifest);
    if (job != nullptr || !try_import_as_archived(blob, manifest)) context_.jobs.import_job(manifest);
    context_.invalidate_job_caches();
  }
  redundant_ids_.insert(blob_id);
}

}  // namespace roundtrip
