// A node's JobLog and its WitnessConfiguration, in the file `job-log` of its data directory. A coordinator
// learns from it what its metadata has lost. The methods show only what is durable. Thread-safe.
#pragma once

#include <filesystem>
#include <mutex>
#include <string>

#include "cluster/witness/job_log.h"

namespace roundtrip {

class JobLogFile {
 public:
  // A missing or damaged file counts as empty and has no configuration, so it is no evidence until a
  // coordinator has refilled it. Also reads `complete-jobs` and `deleted-jobs` of the earlier releases, which
  // the first write removes.
  explicit JobLogFile(std::filesystem::path data_directory);

  // Throws, and changes nothing, if the file cannot be written.
  void apply_write(const JobLogWrite& write);
  // These two do not wait for the disk.
  JobLogSummary get_summary() const;
  JobLogPage read_page(const std::string& last_job_id) const;

 private:
  const std::filesystem::path data_directory_;
  std::mutex file_mutex_;
  mutable std::mutex state_mutex_;
  // A change holds both mutexes.
  JobLog log_;
  WitnessConfiguration configuration_;
};

}  // namespace roundtrip
