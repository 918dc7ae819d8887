// The IDs and names of the cluster's complete jobs, in a file. A coordinator learns from them that a name is
// taken although its metadata has lost the job. See CompletionRegistry. Thread-safe.
#pragma once

#include <filesystem>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "cluster/control.pb.h"

namespace roundtrip {

class CompletionLog {
 public:
  // A missing or damaged file counts as empty, and the coordinator sends the jobs again.
  explicit CompletionLog(std::filesystem::path path);

  // Keeps the last kLoggedCompletionCountMax. After a failed write, the next change stores them.
  void append_jobs(const CompletedJobList& list);
  void remove_jobs(const std::vector<std::string>& job_ids);
  // Oldest first. Does not wait for the disk.
  CompletedJobList list_jobs() const;

 private:
  void change_list(const std::function<void(CompletedJobList&)>& apply_change);

  const std::filesystem::path path_;
  std::mutex file_mutex_;
  mutable std::mutex list_mutex_;
  CompletedJobList list_;
};

}  // namespace roundtrip
