#include "cluster/coordinator/state/name_history.h"

#include <algorithm>
#include <vector>

namespace roundtrip {
namespace {

constexpr size_t kListedJobCountMax = 16;

}  // namespace

bool was_submitted_as(const Job& job, const std::string& name) {
  const std::string& job_name = job.record.is_deleted() ? job.record.deleted_name() : job.get_spec().name();
  return job_name.starts_with(name) && (job_name == name || job_name == name + "-" + job.get_id());
}

NameHistory make_name_history(const std::map<std::string, Job>& jobs, const std::string& name) {
  std::vector<const JobRecord*> records;
  for (const auto& [job_id, job] : jobs) {
    // An unread manifest may show that a renamed, unfinished job has completed under the name.
    if (was_submitted_as(job, name) && (job.record.is_deleted() || job.record.state() == JOB_COMPLETE))
      records.push_back(&job.record);
  }
  std::ranges::sort(records, std::greater(), &JobRecord::submit_sequence);
  NameHistory history;
  if (records.size() > kListedJobCountMax) {
    records.resize(kListedJobCountMax);
    history.set_listed_sequence_min(records.back()->submit_sequence());
  }
  for (const JobRecord* record : records) history.add_job_ids(record->job_id());
  return history;
}

bool is_superseded(const JobRecord& earlier, const JobRecord& later) {
  const NameHistory& history = later.name_history();
  if (std::ranges::count(history.job_ids(), earlier.job_id()) > 0) return true;
  // The metadata that accepted `later` keeps every deletion, so only an imported job leaves a doubt.
  return later.is_imported() &&
         (!later.has_name_history() || earlier.submit_sequence() <= history.listed_sequence_min());
}

}  // namespace roundtrip
