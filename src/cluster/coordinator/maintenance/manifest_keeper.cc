#include "cluster/coordinator/maintenance/manifest_keeper.h"

#include <spdlog/spdlog.h>

#include "cluster/coordinator/planning/placement.h"
#include "cluster/job_status.h"
#include "net/message.h"

namespace roundtrip {
namespace {

constexpr double kScanSeconds = 0.25;
constexpr double kRetrySeconds = 5;
constexpr double kPeriodicWriteSeconds = 60;
// Lets the nodes report, so that the newest manifest of a job is among those seen.
constexpr double kImportDelaySeconds = 5;
// A manifest travels in the header of one command.
constexpr size_t kManifestBytesMax = kMessageHeaderBytesMax - (size_t{1} << 20);
constexpr std::string_view kNamePrefix = "manifest-";

// Later manifests of a job have greater names, whatever happened to the epochs.
std::string get_manifest_name(const Job& job) {
  return fmt::format("{}{:016x}-{:016x}", kNamePrefix, job.ledger.get_commit_count(),
                     job.record.state_sequence());
}

}  // namespace

void ManifestKeeper::update_manifests() {
  const double now = context_.get_time_seconds();
  if (is_busy_ || now < scan_time_) return;
  scan_time_ = now + kScanSeconds;
  if (context_.running_job == nullptr || context_.running_job->record.phase() < PHASE_SEARCH) {
    periodic_write_time_ = now + kPeriodicWriteSeconds;
  }
  for (const Job* job : context_.jobs.list_jobs()) {
    const bool is_due =
        is_terminal_state(job->record.state()) || (job->is_running && now >= periodic_write_time_);
    if (!is_due || oversized_job_ids_.contains(job->get_id()) || job->record.phase() < PHASE_PARTITION ||
        job->record.manifest().id().ends_with(get_manifest_name(*job))) {
      continue;
    }
    if (job->is_running) periodic_write_time_ = now + kPeriodicWriteSeconds;
    return write_manifest(*job);
  }
  import_unknown_job();
}

void ManifestKeeper::write_manifest(const Job& job) {
  const Placement placement(context_.membership, context_.copy_count);
  if (!placement.find_copy_shortage().empty()) return;
  std::string contents = context_.jobs.make_manifest(job).SerializeAsString();
  if (contents.size() > kManifestBytesMax) {
    spdlog::error("manifest_too_large job={} bytes={}", job.get_spec().name(), contents.size());
    oversized_job_ids_.insert(job.get_id());
    return;
  }
  const std::string attempt_id = context_.open_attempt();
  auto [node, command] =
      plan_blob_write(placement, context_.environment.generate_random_id(), job.get_id() + "/" + attempt_id,
                      get_manifest_name(job), std::move(contents));

  const auto on_reply = [this, job_id = job.get_id(), attempt_id](const std::optional<Error>& error,
                                                                  const CommandReply& reply) {
    is_busy_ = false;
    Job& written_job = *context_.jobs.find_job_by_id(job_id);
    if (error) {
      spdlog::warn("manifest_failed job_id={} error=\"{}\"", job_id, error->what());
      scan_time_ = context_.get_time_seconds() + kRetrySeconds;
    } else if (!written_job.record.is_deleted()) {
      context_.jobs.commit_manifest(written_job, reply.blob());
    }
    context_.close_attempt(attempt_id);
  };
  is_busy_ = true;
  // A manifest must not list a commit that may still fail.
  context_.environment.confirm_writes([this, node, command = std::move(command), on_reply] {
    context_.send_command(node, command, kLongCommandTimeoutSeconds, on_reply);
  });
}

void ManifestKeeper::import_unknown_job() {
  std::optional<BlobId> newest;
  std::string newest_id;
  for (const std::string& id : context_.catalog.get_uncommitted_ids()) {
    if (id.find(kNamePrefix) == std::string::npos || unreadable_ids_.contains(id)) continue;
    std::optional<BlobId> parts = try_parse_blob_id(id);
    if (!parts || context_.jobs.find_job_by_id(parts->job_id) != nullptr ||
        context_.catalog.list_live_holders(id).empty()) {
      continue;
    }
    if (!newest || (parts->job_id == newest->job_id && parts->name > newest->name)) {
      newest = std::move(parts);
      newest_id = id;
    }
  }
  const double now = context_.get_time_seconds();
  if (!newest || import_time_ == 0) import_time_ = now + kImportDelaySeconds;
  if (now < import_time_) return;

  NodeCommand command;
  command.set_read_local_blob(newest_id);
  is_busy_ = true;
  context_.send_command(
      context_.catalog.list_live_holders(newest_id).front(), std::move(command), kLongCommandTimeoutSeconds,
      [this, id = newest_id](const std::optional<Error>& error, const CommandReply& reply) {
        is_busy_ = false;
        if (error) return;
        JobManifest manifest;
        if (manifest.ParseFromString(reply.contents()) && context_.jobs.try_import_job(manifest)) {
          return context_.invalidate_job_caches();
        }
        spdlog::error("manifest_unreadable blob={}", id);
        unreadable_ids_.insert(id);
      });
}

}  // namespace roundtrip
