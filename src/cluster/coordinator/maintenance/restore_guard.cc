#include "cluster/coordinator/maintenance/restore_guard.h"

#include <spdlog/spdlog.h>

#include "cluster/coordinator/item_list.h"
#include "metadata/term_succession.h"

namespace roundtrip {
namespace {

// A restore that loses no epoch looks like a power loss, after which jobs must continue without an operator.
constexpr double kRestartTimeoutSeconds = 30;

bool has_new_directory_id(const NodeRecord& record) {
  return record.info().directory_id() != 0 && record.info().directory_id() != record.known_directory_id();
}

}  // namespace

bool has_reported_since_override(const Member& member, const CoordinatorTerm& term) {
  return !member.record.is_report_required() &&
         term.epoch() < member.record.report_epoch() + kSkippedEpochCount;
}

bool is_override_new(const CoordinatorContext& context) {
  for (NodeIndex node = 0; node < context.membership.size(); ++node) {
    if (has_reported_since_override(context.membership[node], context.term)) return false;
  }
  return context.term.epoch() >= kSkippedEpochCount;
}

void store_unreported_node(CoordinatorContext& context, NodeIndex node) {
  const Member& member = context.membership[node];
  if (!member.is_record_stored && !has_reported_since_override(member, context.term))
    context.membership.store_record(node);
}

// The wall clock only carries the end of a wait to the next coordinator, and cannot extend it.
void RestoreGuard::record_loaded_state() {
  Membership& membership = context_.membership;
  const int64_t now_unix_ms = context_.environment.get_unix_time_ms();
  const int64_t timeout_unix_ms = now_unix_ms + static_cast<int64_t>(1000 * kRestartTimeoutSeconds);
  for (NodeIndex node = 0; node < membership.size(); ++node) {
    NodeRecord& record = membership[node].record;
    override_wait_end_unix_ms_ = std::max(override_wait_end_unix_ms_, record.override_wait_end_unix_ms());
    if (!record.info().is_metadata_member()) continue;
    const bool is_wait_continued = record.restart_wait_end_unix_ms() > now_unix_ms;
    stored_incarnation_by_seed_[node] = is_wait_continued ? 0 : record.info().incarnation();
    // It is stored together with the seed's next incarnation.
    if (!is_wait_continued) record.set_restart_wait_end_unix_ms(timeout_unix_ms);
    restart_wait_end_unix_ms_ = std::max(restart_wait_end_unix_ms_, record.restart_wait_end_unix_ms());
  }
  if (is_override_new(context_)) override_wait_end_unix_ms_ = timeout_unix_ms;
  const auto convert_time = [&](int64_t unix_ms) {
    return context_.get_time_seconds() +
           static_cast<double>(std::clamp(unix_ms, now_unix_ms, timeout_unix_ms) - now_unix_ms) / 1000;
  };
  restart_wait_end_time_ = convert_time(restart_wait_end_unix_ms_);
  override_wait_end_time_ = convert_time(override_wait_end_unix_ms_);
  for (const Job* job : context_.jobs.list_jobs()) loaded_job_ids_.insert(job->get_id());
}

void RestoreGuard::record_new_process(NodeIndex node) {
  Member& member = context_.membership[node];
  // Otherwise the next coordinator would take a new seed for one that has not restarted.
  if (member.get_info().is_metadata_member() && find_restart_stall() &&
      stored_incarnation_by_seed_.try_emplace(node, 0).second) {
    member.record.set_restart_wait_end_unix_ms(restart_wait_end_unix_ms_);
  }
}

// A majority of new IDs is outside the failure model, so the wait that follows needs no timeout.
void RestoreGuard::check_directory_ids() {
  Membership& membership = context_.membership;
  size_t seed_count = 0;
  size_t changed_count = 0;
  size_t unchanged_count = 0;
  for (NodeIndex node = 0; node < membership.size(); ++node) {
    const NodeRecord& record = membership[node].record;
    if (!membership.is_seed(membership[node])) continue;
    ++seed_count;
    if (has_new_directory_id(record) &&
        (record.known_directory_id() != 0 || record.info().is_unstamped_copy())) {
      ++changed_count;
    } else if (membership[node].session > 0) {
      ++unchanged_count;
    }
  }
  const bool is_restored = 2 * changed_count > seed_count;
  is_restore_suspected_ = !is_restored && changed_count > 0 && unchanged_count == 0;
  // The unreported seeds may complete a majority.
  if (!is_restored && changed_count > 0 && 2 * unchanged_count < seed_count) return;
  if (is_restored) require_all_reports();
  for (NodeIndex node = 0; node < membership.size(); ++node) {
    NodeRecord& record = membership[node].record;
    if (!has_new_directory_id(record)) continue;
    record.set_known_directory_id(record.info().directory_id());
    membership.store_record(node);
  }
}

void RestoreGuard::require_all_reports() {
  spdlog::warn("seed_directories_restored node_count={}", context_.membership.size());
  for (NodeIndex node = 0; node < context_.membership.size(); ++node) {
    context_.membership[node].record.set_is_report_required(true);
    context_.membership.store_record(node);
  }
}

void RestoreGuard::store_report_epochs() {
  if (importer_.has_unread_manifests()) return;
  for (NodeIndex node = 0; node < context_.membership.size(); ++node) {
    Member& member = context_.membership[node];
    if (!member.is_up || has_reported_since_override(member, context_.term)) continue;
    member.record.set_report_epoch(context_.term.epoch());
    member.record.clear_is_report_required();
    member.record.set_override_wait_end_unix_ms(override_wait_end_unix_ms_);
    context_.membership.store_record(node);
  }
}

void RestoreGuard::end_restart_wait() {
  if (std::exchange(has_restart_wait_ended_, true)) return;
  for (const auto& [node, incarnation] : stored_incarnation_by_seed_) {
    Member& member = context_.membership[node];
    member.record.clear_restart_wait_end_unix_ms();
    if (member.get_info().incarnation() != incarnation) context_.membership.store_record(node);
  }
}

// A restore stops every seed.
bool RestoreGuard::have_all_seeds_restarted() const {
  return !stored_incarnation_by_seed_.empty() &&
         std::ranges::none_of(stored_incarnation_by_seed_, [this](const auto& entry) {
           const Member& member = context_.membership[entry.first];
           return member.session > 0 && member.get_info().incarnation() == entry.second;
         });
}

std::optional<Stall> RestoreGuard::make_report_stall(const std::function<bool(const Member&)>& is_unreported,
                                                     size_t node_count_min, std::string_view cause) const {
  Stall stall;
  for (NodeIndex node = 0; node < context_.membership.size(); ++node) {
    const Member& member = context_.membership[node];
    if (!member.is_up && !member.record.is_decommissioned() && is_unreported(member))
      stall.missing_nodes.insert(member.get_address());
  }
  if (stall.missing_nodes.size() < node_count_min) return std::nullopt;
  stall.reason = fmt::format(
      "{}, and nodes that have not reported since may have results that it lacks: start or decommission {}",
      cause, format_items(stall.missing_nodes));
  return stall;
}

// A run that began before the other completion was known continues if that result appears destroyed. No run
// begins on this evidence, because repair may have moved the missing blob to nodes that are not listed.
bool RestoreGuard::may_continue_second_run(const Job& job) const {
  return context_.running_job == &job && context_.membership.list_down_addresses().empty() &&
         completions_.are_other_runs_damaged(job, importer_);
}

std::optional<Stall> RestoreGuard::find_job_stall(const Job& job) const {
  if (importer_.has_unread_manifest(job)) {
    return make_node_stall(context_.membership, ErrorCode::kUnavailable,
                           "a manifest of the job is newer than the metadata, and has not been read yet");
  }
  // The metadata may not list the holders of the manifest, so neither a timeout nor decommissioning ends
  // this.
  if (job.record.completion_sequence() == 0 && completions_.has_other_run(job) &&
      !may_continue_second_run(job)) {
    return make_node_stall(context_.membership, ErrorCode::kUnavailable,
                           "the metadata has lost the completion of the job, and its manifest or a blob of "
                           "its result is on no node that is up: start all nodes, cancel the job to let "
                           "later jobs run meanwhile, or delete it to give its result up");
  }
  return loaded_job_ids_.contains(job.get_id()) ? find_restart_stall() : std::nullopt;
}

std::optional<Stall> RestoreGuard::find_restart_stall() const {
  if (context_.get_time_seconds() >= restart_wait_end_time_ || !have_all_seeds_restarted())
    return std::nullopt;
  return find_holder_stall(
      [](const Member& member) { return member.session == 0; },
      fmt::format("all seeds restarted within the last {} s, possibly with restored metadata",
                  kRestartTimeoutSeconds));
}

// Restored or deleted metadata may not list the nodes that have a manifest, so only a timeout ends this wait.
std::optional<Stall> RestoreGuard::find_unlisted_node_stall() const {
  if (context_.get_time_seconds() >= override_wait_end_time_) return std::nullopt;
  Stall stall;
  stall.reason = fmt::format(
      "a node has blobs of a job that the metadata lacks, and the nodes that have its manifest may report "
      "within {} s of the override: start all nodes",
      kRestartTimeoutSeconds);
  return stall;
}

bool RestoreGuard::has_any_worker_reported() const {
  for (NodeIndex node = 0; node < context_.membership.size(); ++node) {
    const Member& member = context_.membership[node];
    if (!context_.membership.is_seed(member) &&
        (member.is_up || has_reported_since_override(member, context_.term))) {
      return true;
    }
  }
  return false;
}

std::optional<Stall> RestoreGuard::find_override_stall() const {
  constexpr std::string_view kCause = "the metadata may have been restored";
  const auto is_unreported_since_restore = [this](const Member& member) {
    return member.record.is_report_required() || (is_restore_suspected_ && member.session == 0);
  };
  // Loading an archived job adds its former holders without records, at any time after the override.
  const auto is_unreported = [&](const Member& member) {
    return is_unreported_since_restore(member) ||
           (member.is_record_stored && !has_reported_since_override(member, context_.term));
  };
  if (!context_.term.is_override_untracked() || !has_any_worker_reported())
    return find_holder_stall(is_unreported, kCause);
  // Every node may have reported before the upgrade, so one failed worker must not stop the jobs.
  const std::optional<Stall> stall = make_report_stall(is_unreported, context_.copy_count, kCause);
  return stall ? stall : find_holder_stall(is_unreported_since_restore, kCause);
}

std::optional<Stall> RestoreGuard::find_holder_stall(const std::function<bool(const Member&)>& is_unreported,
                                                     std::string_view cause) const {
  // That many nodes can hold every copy of a manifest.
  if (std::optional<Stall> stall = make_report_stall(is_unreported, context_.copy_count, cause)) return stall;
  // The restore may have taken the seeds' copies and completion logs too, and the other workers may have been
  // down at the completion. A seed's disk is assumed to be as old as the others, unless those are known
  // copies.
  const auto may_be_only_holder = [&](const Member& member) {
    return is_unreported(member) &&
           (!context_.membership.is_seed(member) || member.record.is_report_required());
  };
  return make_report_stall(may_be_only_holder, 1, cause);
}

std::optional<Stall> RestoreGuard::find_report_stall() const {
  const std::optional<Stall> stall = find_override_stall();
  return stall ? stall : find_restart_stall();
}

void RestoreGuard::record_reports() {
  check_directory_ids();
  store_report_epochs();
  if (context_.get_time_seconds() < override_wait_end_time_ && !context_.term.is_override_untracked()) {
    for (NodeIndex node = 0; node < context_.membership.size(); ++node) store_unreported_node(context_, node);
  }
  override_stall_ = find_override_stall();
  std::optional<Stall> stall = find_restart_stall();
  if (!stall) end_restart_wait();
  if (override_stall_) stall = override_stall_;
  if (!stall) stall = find_unlisted_node_stall();
  // A submission could take the name of a job that the metadata has lost, of which blobs are the only
  // evidence.
  if (stall && !override_stall_ && !completions_.has_blobs_of_unnamed_job()) stall.reset();
  context_.jobs.set_submission_error(
      stall ? std::optional(Error(ErrorCode::kUnavailable, "no job can be submitted yet: {}", stall->reason))
            : std::nullopt);
}

bool RestoreGuard::try_stall_next_job() {
  if (stalled_job_ != nullptr) std::exchange(stalled_job_, nullptr)->stall.reset();
  Job* job = context_.running_job != nullptr ? context_.running_job : context_.jobs.find_next_job();
  if (job == nullptr) return false;
  std::optional<Stall> stall = override_stall_ ? override_stall_ : find_job_stall(*job);
  if (!stall) return false;
  job->stall = std::move(stall);
  stalled_job_ = job;
  return true;
}

}  // namespace roundtrip
