#include "cluster/coordinator/maintenance/manifest_importer.h"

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
// Lets the nodes report, so that a job's deletion or successor is seen along with its manifest.
constexpr double kImportDelaySeconds = 5;
// A slower read no longer delays the clients.
constexpr double kReadSecondsMax = 3;
// The reads of one manifest that follow each other at once, from its holders in turn, while the clients wait.
constexpr size_t kImmediateReadCountMax = 4;
constexpr double kNoRetryTime = std::numeric_limits<double>::infinity();

}  // namespace

void ManifestImporter::import_manifests() {
  if (read_start_time_) return;
  const double now = context_.get_time_seconds();
  if (!report_deadline_) report_deadline_ = is_metadata_lost() ? now + kImportDelaySeconds : 0;
  if (now < *report_deadline_) return;
  if (std::exchange(*report_deadline_, 0) > 0) import_time_ = now;
  if (now >= scan_time_) {
    scan_time_ = now + kScanSeconds;
    find_unread_manifests();
  }
  const std::set<std::string>& blob_ids = newer_ids_.empty() ? older_ids_ : newer_ids_;
  if (blob_ids.empty() || now < import_time_.value_or(now)) return;
  const std::string blob_id = *blob_ids.rbegin();
  const Job* job = context_.jobs.find_job_by_id(std::string(get_job_prefix(blob_id)));
  if (job == nullptr || job->is_loaded) read_manifest(blob_id);
}

void ManifestImporter::import_deletion(const std::string& job_id) {
  Job* job = context_.jobs.find_job_by_id(job_id);
  if (job == nullptr) return context_.jobs.add_tombstone(job_id);
  if (job->record.is_deleted()) return;
  runner_.stop_job(*job);
  context_.jobs.delete_job(*job);
}

bool ManifestImporter::is_metadata_lost() const {
  const auto is_of_unknown_job = [this](const auto& entry) {
    return context_.jobs.find_job_by_id(entry.first) == nullptr;
  };
  return context_.jobs.list_jobs().empty() &&
         (!context_.term.replaced_cluster_ids().empty() ||
          std::ranges::any_of(context_.catalog.get_digests_by_job(), is_of_unknown_job));
}

bool ManifestImporter::is_import_pending() const {
  if (report_deadline_.value_or(0) > 0) return true;
  const double now = context_.get_time_seconds();
  return !newer_ids_.empty() && now < read_start_time_.value_or(now) + kReadSecondsMax;
}

void ManifestImporter::find_unread_manifests() {
  const double now = context_.get_time_seconds();
  newer_ids_.clear();
  older_ids_.clear();
  bool has_unknown_job = false;
  for (const std::string& id : context_.catalog.get_uncommitted_ids()) {
    if (!is_manifest_id(id) || is_redundant(id) || context_.catalog.list_live_holders(id).empty()) continue;
    const auto retry = retry_time_by_id_.find(id);
    if (retry != retry_time_by_id_.end() && now < retry->second) continue;
    const std::optional<BlobId> parts = try_parse_blob_id(id);
    if (!parts || context_.is_own_attempt(parts->attempt_id)) continue;
    const Job* job = context_.jobs.find_job_by_id(parts->job_id);
    if (job != nullptr && (job->record.is_deleted() || job->has_only_record())) continue;
    has_unknown_job |= job == nullptr;
    const bool is_newer = job == nullptr || parts->name > get_manifest_name(*job);
    (is_newer ? newer_ids_ : older_ids_).insert(id);
  }
  import_time_ =
      has_unknown_job ? std::optional(import_time_.value_or(now + kImportDelaySeconds)) : std::nullopt;
}

void ManifestImporter::read_manifest(const std::string& blob_id) {
  const auto on_reply = [this, blob_id](const std::optional<Error>& error, const CommandReply& reply) {
    read_start_time_.reset();
    if (error && ++read_failure_count_by_id_[blob_id] < kImmediateReadCountMax) return;
    newer_ids_.erase(blob_id);
    older_ids_.erase(blob_id);
    JobManifest manifest;
    if (error) {
      retry_time_by_id_[blob_id] = context_.get_time_seconds() + kRetrySeconds;
    } else if (manifest.ParseFromString(reply.contents()) && has_known_format(manifest)) {
      apply_manifest(reply.blob(), manifest);
    } else {
      spdlog::error("manifest_unreadable blob={}", blob_id);
      retry_time_by_id_[blob_id] = kNoRetryTime;
    }
  };
  const std::vector<NodeIndex> holders = context_.catalog.list_live_holders(blob_id);
  if (holders.empty()) return on_reply(Error(ErrorCode::kUnavailable, "no holder of {} is up", blob_id), {});
  NodeCommand command;
  command.set_read_local_blob(blob_id);
  read_start_time_ = context_.get_time_seconds();
  context_.send_command(holders[read_failure_count_by_id_[blob_id] % holders.size()], std::move(command),
                        kLongCommandTimeoutSeconds, on_reply);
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

void ManifestImporter::apply_manifest(const BlobRef& blob, const JobManifest& manifest) {
  const std::string& blob_id = blob.id();
  Job* job = context_.jobs.find_job_by_id(manifest.record().job_id());
  if (job != nullptr && !job->is_loaded) return;
  const ManifestOrder order = job == nullptr ? ManifestOrder::kNewer : compare_manifest(manifest, *job);
  if (order == ManifestOrder::kDivergent) {
    spdlog::warn("manifest_diverges blob={}", blob_id);
    retry_time_by_id_[blob_id] = kNoRetryTime;
    return;
  }
  if (order == ManifestOrder::kNewer) {
    if (job != nullptr) runner_.stop_job(*job);
    cancel_predecessor(manifest);
    if (job != nullptr || !try_import_as_archived(blob, manifest)) context_.jobs.import_job(manifest);
    context_.invalidate_job_caches();
  }
  redundant_ids_.insert(blob_id);
}

}  // namespace roundtrip
