// The jobs in memory, by ID and by name. Only JobStore adds jobs and changes their names.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/coordinator/state/job.h"

namespace roundtrip {

class JobTable {
 public:
  // Returns deleted jobs too. A pointer to a job stays valid.
  Job* find_job_by_id(const std::string& job_id);
  // The job that was submitted last under `name`, even if it is deleted.
  const Job* find_name_owner(const std::string& name) const;
  // These skip deleted jobs. `name` may satisfy is_latest_name. The list is ordered by submission.
  Job* find_job_by_name(const std::string& name);
  std::vector<Job*> list_jobs();
  std::vector<Job*> list_unarchived_complete_jobs();
  // In the order of their deletions.
  std::vector<const Job*> list_deleted_jobs() const;
  // The open job with the least Job::get_queue_order, once its submission is durable.
  Job* find_next_job();

  bool is_name_reserved(const std::string& name) const { return deleted_job_by_name_.contains(name); }
  // The deleted jobs whose names are reserved.
  std::vector<Job*> list_reserving_jobs() const;

 protected:
  std::map<std::string, Job>& get_jobs_by_id() { return jobs_; }
  Job& find_or_add_job(const std::string& job_id) { return jobs_[job_id]; }
  // The last submission owns a name, in whichever order the jobs are loaded or imported. An earlier job that
  // is not known to be deleted is renamed to NAME-JOB_ID.
  void claim_name(Job& job, const std::string& name);
  void remove_name(const Job& job) { job_by_name_.erase(job.get_spec().name()); }
  // Of JobRecord::reserved_name.
  void add_reservation(Job& deleted_job) {
    deleted_job_by_name_.emplace(deleted_job.record.reserved_name(), &deleted_job);
  }
  void remove_reservation(const Job& deleted_job);

 private:
  std::map<std::string, Job> jobs_;
  std::map<std::string, Job*> job_by_name_;
  std::map<std::string, Job*> owner_by_name_;
  std::multimap<std::string, Job*> deleted_job_by_name_;
};

}  // namespace roundtrip
