#include "cluster/coordinator/restore/completion_registry.h"

#include <algorithm>
#include <ranges>

#include "cluster/coordinator/index/index_prefix.h"
#include "cluster/job_spec.h"

namespace roundtrip {

std::string describe_missing_job(const MissingJob& job) {
  return fmt::format(
      "the metadata has lost the complete job '{}' (ID {}), and no node that is up has its manifest: "
      "start all nodes, or delete the job to give it up",
      job.name, job.job_id);
}

const CompletionRegistry::Runs& CompletionRegistry::get_runs(const std::string& job_id) const {
  static const Runs no_runs;
  const auto entry = log_.get_jobs().find(job_id);
  return entry == log_.get_jobs().end() ? no_runs : entry->second.name_by_result_sequence;
}

bool CompletionRegistry::has_other_run(const Job& job) const {
  const Runs& runs = get_runs(job.get_id());
  // 0 is also the sequence of a job that a release without sequences has completed.
  if (job.record.result_sequence() == 0 && job.record.state() != JOB_COMPLETE) return !runs.empty();
  return runs.size() > runs.count(job.record.result_sequence());
}

bool CompletionRegistry::has_lost_completion(const Job& job) const {
  return std::ranges::any_of(get_runs(job.get_id()) | std::views::keys, [&](uint64_t sequence) {
    // A completion that a release without sequences has started is logged as 0, also if it gets a sequence
    // later.
    return job.record.completion_sequence() == 0 ||
           (sequence != 0 && sequence != job.record.result_sequence());
  });
}

std::string CompletionRegistry::describe_unimported_result() const {
  const bool may_manifest_return = !context_.membership.list_down_addresses().empty();
  const auto describe_deletable_job = [](const std::string& name) {
    return fmt::format("job '{}'; start the nodes that are down, or delete that job to give it up", name);
  };
  for (const auto& [job_id, digests] : context_.catalog.get_digests_by_job()) {
    if (find_indexed_job_id(job_id)) continue;
    const Job* job = context_.jobs.find_job_by_id(job_id);
    const Runs& runs = get_runs(job_id);
    if (job != nullptr) {
      if (job->record.is_deleted() || !has_other_run(*job)) continue;
      if (job->record.state() != JOB_COMPLETE) return describe_deletable_job(job->get_spec().name());
      // Only an earlier run replaces a complete one.
      const uint64_t own_sequence = job->record.result_sequence();
      if (runs.begin()->first >= own_sequence) continue;
      // The sequence 0 identifies no run, so an imported manifest may be that run's. Any other earlier run
      // may be whole on nodes that the metadata does not list, whatever the listed ones report.
      if (!job->record.is_imported() || runs.upper_bound(0) != runs.lower_bound(own_sequence))
        return describe_deletable_job(job->get_spec().name());
    } else if (!runs.empty()) {
      return describe_deletable_job(make_missing_job(job_id, runs).name);
    }
    if (may_manifest_return)
      return fmt::format(
          "the job with ID {}; start the nodes that are down, or decommission them to give it up", job_id);
  }
  return {};
}

// An unfinished job does not own the name of a logged one. A restore of an older and then a newer backup
// gives both the same name.
const Job* CompletionRegistry::find_complete_job(const std::string& name) const {
  const Job* job = context_.jobs.find_job_by_name(name);
  return job != nullptr && (job->record.state() == JOB_COMPLETE || job->damage) ? job : nullptr;
}

MissingJob CompletionRegistry::make_missing_job(const std::string& job_id, const Runs& runs) const {
  const std::string& name = runs.begin()->second;
  return {job_id, find_complete_job(name) == nullptr ? name : job_id};
}

std::optional<MissingJob> CompletionRegistry::find_missing_job(const std::string& name) const {
  const Job* known_job = find_complete_job(name);
  const bool is_latest = is_latest_name(name);
  if (known_job != nullptr && !is_latest) return std::nullopt;
  for (const auto& [job_id, logged_job] : log_.get_jobs()) {
    const Runs& runs = logged_job.name_by_result_sequence;
    if (runs.empty() || (!is_latest && name != job_id && name != runs.begin()->second) ||
        (is_latest && known_job != nullptr && runs.rbegin()->first <= known_job->record.result_sequence()) ||
        context_.jobs.find_job_by_id(job_id) != nullptr) {
      continue;
    }
    if (MissingJob job = make_missing_job(job_id, runs); is_latest || job.name == name) return job;
  }
  return std::nullopt;
}

}  // namespace roundtrip
