#include "cluster/witness/job_log.h"

#include "base/bytes.h"
#include "base/hash.h"

namespace roundtrip {
namespace {

uint64_t digest_deletion(const std::string& job_id) { return compute_checksum(as_bytes(job_id)); }

uint64_t digest_completion(const std::string& job_id, uint64_t result_sequence) {
  return mix_bits(digest_deletion(job_id) + mix_bits(result_sequence + 1));
}

}  // namespace

JobLogEntry make_deletion_entry(const std::string& job_id) {
  JobLogEntry entry;
  entry.set_job_id(job_id);
  entry.set_is_deletion(true);
  return entry;
}

bool JobLog::add_entry(const JobLogEntry& entry) {
  if (covers_entry(entry)) return false;
  LoggedJob& job = jobs_[entry.job_id()];
  if (entry.is_deletion()) {
    for (const auto& [result_sequence, name] : job.name_by_result_sequence)
      digest_ -= digest_completion(entry.job_id(), result_sequence);
    job = {.is_deleted = true};
    digest_ += digest_deletion(entry.job_id());
  } else {
    job.name_by_result_sequence[entry.result_sequence()] = entry.name();
    digest_ += digest_completion(entry.job_id(), entry.result_sequence());
  }
  return true;
}

bool JobLog::covers_entry(const JobLogEntry& entry) const {
  const auto job = jobs_.find(entry.job_id());
  return job != jobs_.end() &&
         (job->second.is_deleted ||
          (!entry.is_deletion() && job->second.name_by_result_sequence.contains(entry.result_sequence())));
}

JobLogPage JobLog::read_page(const std::string& last_job_id, int entry_count_max) const {
  JobLogPage page;
  for (auto job = jobs_.upper_bound(last_job_id); job != jobs_.end() && page.entries_size() < entry_count_max;
       ++job) {
    if (job->second.is_deleted) *page.add_entries() = make_deletion_entry(job->first);
    for (const auto& [result_sequence, name] : job->second.name_by_result_sequence) {
      JobLogEntry& entry = *page.add_entries();
      entry.set_job_id(job->first);
      entry.set_name(name);
      entry.set_result_sequence(result_sequence);
    }
  }
  return page;
}

}  // namespace roundtrip
