#include "cluster/coordinator/history/job_archiver.h"

#include <ranges>

#include "cluster/coordinator/job_report.h"
#include "cluster/coordinator/state/manifest.h"

namespace roundtrip {
namespace {

constexpr double kScanSeconds = 1;
// This many input files take the memory of one task commit.
constexpr uint64_t kFilesPerCommit = 4;

}  // namespace

void JobArchiver::archive_jobs() {
  const double now = context_.get_time_seconds();
  if (now < scan_time_) return;
  scan_time_ = now + kScanSeconds;
  const HistoryLimits& limits = context_.jobs.get_limits();
  size_t job_count = 0;
  uint64_t commit_count = 0;
  for (Job* job : std::views::reverse(context_.jobs.list_unarchived_complete_jobs())) {
    if (++job_count > 1)
      commit_count += job->ledger.get_commit_count() + job->checkpoint.input().files_size() / kFilesPerCommit;
    if (job_count > limits.unarchived_job_count_max || commit_count > limits.unarchived_commit_count_max)
      try_archive_job(*job);
  }
}

void JobArchiver::try_archive_job(Job& job) {
  const std::string& manifest_id = job.record.manifest().id();
  if (!job.is_loaded || job.record.is_unverified() || !has_current_manifest(job) ||
      context_.recovering_job == &job)
    return;
  context_.catalog.set_kind(manifest_id, BlobKind::kArchive);
  if (!repairer_.has_all_copies(manifest_id)) return;
  if (const std::optional<JobArchive> archive = try_make_job_archive(context_, job))
    context_.jobs.archive_job(job, *archive);
}

}  // namespace roundtrip
