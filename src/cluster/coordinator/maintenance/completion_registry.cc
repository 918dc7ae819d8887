#include "cluster/coordinator/maintenance/completion_registry.h"

#include <algorithm>
#include <string_view>

#include "cluster/job_spec.h"

namespace roundtrip {
namespace {

constexpr double kScanSeconds = 1;

CompletedJob make_entry(const Job& job) {
  CompletedJob entry;
  entry.set_job_id(job.get_id());
  entry.set_name(job.get_spec().name());
  entry.set_result_sequence(job.record.result_sequence());
  return entry;
}

}  // namespace

void CompletionRegistry::add_entry(const CompletedJob& entry) {
  if (result_sequences_by_job_[entry.job_id()].insert(entry.result_sequence()).second) jobs_.push_back(entry);
}

void CompletionRegistry::add_complete_jobs() {
  for (const Job* job : context_.jobs.list_jobs()) {
    if (job->record.state() == JOB_COMPLETE) add_entry(make_entry(*job));
  }
}

bool CompletionRegistry::is_deleted(const CompletedJob& job) const {
  const Job* known_job = context_.jobs.find_job_by_id(job.job_id());
  return known_job != nullptr && known_job->record.is_deleted();
}

size_t CompletionRegistry::get_first_logged_index() const {
  return jobs_.size() - std::min<size_t>(jobs_.size(), kLoggedCompletionCountMax);
}

void CompletionRegistry::record_node_log(NodeIndex node, const CompletedJobList& list) {
  std::set<std::pair<uint64_t, std::string_view>> logged_runs;
  for (const CompletedJob& job : list.jobs()) {
    logged_runs.emplace(job.result_sequence(), job.job_id());
    add_entry(job);
  }
  size_t index = get_first_logged_index();
  while (index < jobs_.size() &&
         (logged_runs.contains({jobs_[index].result_sequence(), jobs_[index].job_id()}) ||
          is_deleted(jobs_[index]))) {
    ++index;
  }
  NodeProgress& progress = progress_by_node_[node];
  progress.logged_count = index;
  ++progress.report_count;
}

void CompletionRegistry::announce_jobs() {
  // The commands then travel while the manifest is written, before a client learns of the completion.
  if (const Job* job = context_.running_job; job != nullptr && job->is_completing()) {
    const std::pair run(job->get_id(), job->record.result_sequence());
    if (std::exchange(announced_run_, run) != run) {
      context_.environment.confirm_writes([this, entry = make_entry(*job)] {
        add_entry(entry);
        send_to_all_nodes();
      });
    }
  }
  const double now = context_.get_time_seconds();
  if (now < scan_time_) return;
  scan_time_ = now + kScanSeconds;
  add_complete_jobs();
  send_to_all_nodes();
}

void CompletionRegistry::send_to_all_nodes() {
  for (auto& [node, progress] : progress_by_node_) send_jobs(node, progress);
}

void CompletionRegistry::send_jobs(NodeIndex node, NodeProgress& progress) {
  if (progress.is_command_running || !context_.membership[node].is_up) return;
  NodeCommand command;
  for (size_t index = std::max(progress.logged_count, get_first_logged_index()); index < jobs_.size();
       ++index) {
    if (!is_deleted(jobs_[index])) *command.mutable_log_completions()->add_jobs() = jobs_[index];
  }
  if (!command.has_log_completions()) {
    progress.logged_count = jobs_.size();
    return;
  }
  progress.is_command_running = true;
  context_.send_command(
      node, std::move(command), kLongCommandTimeoutSeconds,
      [this, node, &progress, sent_count = jobs_.size(), report_count = progress.report_count](
          const std::optional<Error>& error, const CommandReply&) {
        progress.is_command_running = false;
        if (error || progress.report_count != report_count) return;
        progress.logged_count = sent_count;
        send_jobs(node, progress);
      });
}

bool CompletionRegistry::has_blobs_of_unnamed_job() const {
  return std::ranges::any_of(context_.catalog.get_digests_by_job(), [this](const auto& entry) {
    return context_.jobs.find_job_by_id(entry.first) == nullptr &&
           !result_sequences_by_job_.contains(entry.first);
  });
}

bool CompletionRegistry::has_other_run(const Job& job) const {
  const auto entry = result_sequences_by_job_.find(job.get_id());
  if (entry == result_sequences_by_job_.end()) return false;
  // 0 is also the sequence of a job that a release without sequences has completed.
  if (job.record.result_sequence() == 0 && job.record.state() != JOB_COMPLETE) return true;
  return entry->second.size() > entry->second.count(job.record.result_sequence());
}

bool CompletionRegistry::are_other_runs_damaged(const Job& job, const ManifestImporter& importer) const {
  const auto entry = result_sequences_by_job_.find(job.get_id());
  if (entry == result_sequences_by_job_.end()) return true;
  const JobRecord& record = job.record;
  return std::ranges::all_of(entry->second, [&](uint64_t sequence) {
    // The sequence 0 identifies no run, so an imported manifest may be that run's.
    const bool is_earlier = sequence < record.result_sequence() && (sequence != 0 || !record.is_imported());
    return (record.state() == JOB_COMPLETE && !is_earlier) || importer.is_run_damaged(job, sequence);
  });
}

std::string CompletionRegistry::describe_unimported_result(const ManifestImporter& importer) const {
  const bool may_manifest_return = !context_.membership.list_down_addresses().empty();
  const auto describe_deletable_job = [](const std::string& name) {
    return fmt::format("job '{}'; start the nodes that are down, or delete that job to give it up", name);
  };
  for (const auto& [job_id, digests] : context_.catalog.get_digests_by_job()) {
    const Job* job = context_.jobs.find_job_by_id(job_id);
    const auto logged = result_sequences_by_job_.find(job_id);
    if (job == nullptr && logged != result_sequences_by_job_.end())
      return describe_deletable_job(
          get_missing_name(*std::ranges::find(jobs_, job_id, &CompletedJob::job_id)));
    if (job != nullptr) {
      if (job->record.is_deleted() || !has_other_run(*job)) continue;
      if (job->record.state() != JOB_COMPLETE) return describe_deletable_job(job->get_spec().name());
      // Only an earlier run replaces a complete one.
      if (*logged->second.begin() >= job->record.result_sequence()) continue;
      // The metadata may not list the holders of that run's manifest or blobs.
      if (!are_other_runs_damaged(*job, importer)) return describe_deletable_job(job->get_spec().name());
    }
    if (may_manifest_return)
      return fmt::format(
          "the job with ID {}; start the nodes that are down, or decommission them to give it up", job_id);
  }
  return {};
}

const std::string& CompletionRegistry::get_missing_name(const CompletedJob& job) const {
  return context_.jobs.find_job_by_name(job.name()) == nullptr ? job.name() : job.job_id();
}

const CompletedJob* CompletionRegistry::find_missing_job(const std::string& name) const {
  if (context_.jobs.find_job_by_name(name) != nullptr) return nullptr;
  const auto job = std::ranges::find_if(jobs_, [&](const CompletedJob& entry) {
    return context_.jobs.find_job_by_id(entry.job_id()) == nullptr && get_missing_name(entry) == name;
  });
  return job == jobs_.end() ? nullptr : &*job;
}

}  // namespace roundtrip
