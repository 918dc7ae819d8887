#include "cluster/coordinator/restore/restore_guard.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "cluster/job_status.h"

namespace roundtrip {
namespace {

// This only decides when a client gets the error. It does not end the wait.
constexpr double kDeferralSeconds = 3;

}  // namespace

void RestoreGuard::update_wait() {
  const std::optional<Stall> stall = witnesses_.find_report_stall();
  if (!stall) {
    refusal_time_.reset();
    is_refusing_ = false;
    return;
  }
  const double now = context_.get_time_seconds();
  if (!refusal_time_) refusal_time_ = now + kDeferralSeconds;
  if (now < *refusal_time_) return;
  if (!std::exchange(is_refusing_, true)) spdlog::warn("witnesses_awaited reason={:?}", stall->reason);
  witnesses_.add_awaited_members();
}

bool RestoreGuard::must_defer_requests() const {
  return witnesses_.has_unread_log() || (refusal_time_ && !is_refusing_);
}

void RestoreGuard::check_request(const ClientRequest& request) const {
  const ClientAction action = request.action();
  if (action == ACTION_GET_CLUSTER || action == ACTION_DECOMMISSION || action == ACTION_GET_NODE_VERSION)
    return;
  std::optional<Stall> stall = witnesses_.find_report_stall();
  if (!stall) {
    // A full disk must not prevent a deletion, which frees the space that the log needs.
    if (action == ACTION_DELETE ||
        (action == ACTION_SUBMIT && context_.jobs.is_name_reserved(request.spec().name())))
      stall = witnesses_.find_write_stall(/*includes_failed_writes=*/false);
  } else if (action != ACTION_SUBMIT && action != ACTION_CANCEL && action != ACTION_RESUME &&
             action != ACTION_DELETE) {
    const Job* job = request.job_id().empty() ? context_.jobs.find_job_by_name(request.job_name())
                                              : context_.jobs.find_job_by_id(request.job_id());
    // An open job shows the stall, and its results are flagged as partial.
    if (job != nullptr && !job->record.is_deleted() && !is_terminal_state(job->record.state())) return;
  }
  if (stall) throw Error(ErrorCode::kUnavailable, "{}", stall->reason);
}

std::optional<Stall> RestoreGuard::find_job_stall(const Job& job) const {
  if (std::optional<Stall> stall = witnesses_.find_report_stall()) return stall;
  if (importer_.has_unread_manifest(job)) {
    return make_node_stall(context_.membership, ErrorCode::kUnavailable,
                           "a manifest of the job is newer than the metadata, and has not been read yet");
  }
  // The search of the log is linear, so it is not repeated once the job runs.
  if (const std::optional<MissingJob> owner =
          job.is_running ? std::nullopt : completions_.find_missing_job(job.get_spec().name())) {
    return make_node_stall(context_.membership, ErrorCode::kUnavailable, describe_missing_job(*owner));
  }
  if (!completions_.has_lost_completion(job)) return std::nullopt;
  // The metadata may not list the holders of the manifest, so neither a timeout nor decommissioning ends
  // this.
  return make_node_stall(context_.membership, ErrorCode::kUnavailable,
                         "the metadata has lost the completion of the job, and its manifest or a blob of "
                         "its result is on no node that is up: start all nodes, cancel the job to let "
                         "later jobs run meanwhile, or delete it to give its result up");
}

bool RestoreGuard::try_stall_next_job() {
  if (stalled_job_ != nullptr) std::exchange(stalled_job_, nullptr)->stall.reset();
  Job* job = context_.running_job != nullptr ? context_.running_job : context_.jobs.find_next_job();
  if (job == nullptr) return false;
  std::optional<Stall> stall = find_job_stall(*job);
  if (!stall) return false;
  job->stall = std::move(stall);
  stalled_job_ = job;
  return true;
}

}  // namespace roundtrip
