#include "cluster/coordinator/state/job_table.h"

#include <algorithm>

#include "cluster/job_spec.h"
#include "cluster/job_status.h"

namespace roundtrip {
namespace {

// Whether a later job has taken the name under which `job` was submitted.
bool is_displaced(const Job& job) { return job.get_spec().name().ends_with(job.get_id()); }

}  // namespace

Job* JobTable::find_job_by_id(const std::string& job_id) {
  const auto entry = jobs_.find(job_id);
  return entry == jobs_.end() ? nullptr : &entry->second;
}

const Job* JobTable::find_name_owner(const std::string& name) const {
  const auto entry = owner_by_name_.find(name);
  return entry == owner_by_name_.end() ? nullptr : entry->second;
}

Job* JobTable::find_job_by_name(const std::string& name) {
  if (!is_latest_name(name)) {
    const auto entry = job_by_name_.find(name);
    return entry == job_by_name_.end() ? nullptr : entry->second;
  }
  Job* latest = nullptr;
  for (const auto& [other_name, job] : job_by_name_) {
    if (job->record.state() != JOB_COMPLETE || is_displaced(*job)) continue;
    if (name != kLatestJobName &&
        (job->get_series().empty() ||
         job->get_series() != std::string_view(name).substr(kLatestSeriesPrefix.size())))
      continue;
    if (latest == nullptr || job->record.submit_sequence() > latest->record.submit_sequence()) latest = job;
  }
  return latest;
}

std::vector<Job*> JobTable::list_jobs() {
  std::vector<Job*> jobs;
  for (const auto& [name, job] : job_by_name_) jobs.push_back(job);
  std::ranges::sort(jobs, {}, [](const Job* job) { return job->record.submit_sequence(); });
  return jobs;
}

std::vector<const Job*> JobTable::list_deleted_jobs() const {
  std::vector<const Job*> jobs;
  for (const auto& [job_id, job] : jobs_) {
    if (job.record.is_deleted()) jobs.push_back(&job);
  }
  std::ranges::sort(jobs, {}, [](const Job* job) { return job->record.state_sequence(); });
  return jobs;
}

std::vector<Job*> JobTable::list_unarchived_complete_jobs() {
  std::vector<Job*> jobs = list_jobs();
  std::erase_if(
      jobs, [](const Job* job) { return job->record.state() != JOB_COMPLETE || job->record.has_archive(); });
  return jobs;
}

Job* JobTable::find_next_job() {
  Job* next = nullptr;
  for (const auto& [name, job] : job_by_name_) {
    if (is_terminal_state(job->record.state())) continue;
    if (next == nullptr || job->get_queue_order() < next->get_queue_order()) next = job;
  }
  return next != nullptr && next->is_submit_pending ? nullptr : next;
}

std::vector<Job*> JobTable::list_reserving_jobs() const {
  std::vector<Job*> jobs;
  for (const auto& [name, job] : deleted_job_by_name_) jobs.push_back(job);
  return jobs;
}

void JobTable::claim_name(Job& job, const std::string& name) {
  Job*& owner = owner_by_name_[name];
  Job* displaced = &job;
  if (owner == nullptr || owner->record.submit_sequence() <= job.record.submit_sequence())
    std::swap(owner, displaced);
  job_by_name_.erase(name);
  if (!owner->record.is_deleted()) job_by_name_[name] = owner;
  if (displaced == nullptr || displaced == owner || displaced->record.is_deleted()) return;
  const std::string new_name = name + "-" + displaced->get_id();
  displaced->checkpoint.mutable_spec()->set_name(new_name);
  job_by_name_[new_name] = owner_by_name_[new_name] = displaced;
}

void JobTable::remove_reservation(const Job& deleted_job) {
  std::erase_if(deleted_job_by_name_, [&](const auto& entry) { return entry.second == &deleted_job; });
}

}  // namespace roundtrip
