// The completions and deletions of a cluster's jobs. A log only advances: a deletion replaces the job's
// completions, and nothing else removes an entry. The order of additions does not affect the result.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "cluster/witness/witness.pb.h"

namespace roundtrip {

// A page of this many entries has at most 400 KB.
inline constexpr int kJobLogPageEntryCountMax = 2048;

JobLogEntry make_deletion_entry(const std::string& job_id);

class JobLog {
 public:
  struct LoggedJob {
    bool is_deleted = false;
    std::map<uint64_t, std::string> name_by_result_sequence;  // empty if the job is deleted
  };

  // Returns false if the log covers `entry` already.
  bool add_entry(const JobLogEntry& entry);
  // Whether the log has `entry`, or the deletion of its job.
  bool covers_entry(const JobLogEntry& entry) const;
  // Equal for logs with equal entries. 0 for an empty log.
  uint64_t get_digest() const { return digest_; }
  // By job ID.
  const std::map<std::string, LoggedJob>& get_jobs() const { return jobs_; }
  // The entries of the jobs whose IDs follow `last_job_id`, ascending. The page ends with the job that brings
  // it to `entry_count_max` entries.
  JobLogPage read_page(const std::string& last_job_id, int entry_count_max = kJobLogPageEntryCountMax) const;

 private:
  std::map<std::string, LoggedJob> jobs_;
  uint64_t digest_ = 0;
};

}  // namespace roundtrip
