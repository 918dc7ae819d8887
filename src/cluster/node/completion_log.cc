#include "cluster/node/completion_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <utility>

#include "base/bytes.h"
#include "base/catch_error.h"
#include "base/hash.h"
#include "cluster/job_spec.h"
#include "storage/file_system.h"

namespace roundtrip {
namespace {

// `body` is a serialized CompletedJobList.
std::string format_header_line(std::string_view body) {
  return fmt::format("roundtrip complete jobs, version 1, checksum {:016x}",
                     compute_checksum(as_bytes(body)));
}

}  // namespace

CompletionLog::CompletionLog(std::filesystem::path path) : path_(std::move(path)) {
  std::ifstream file(path_, std::ios::binary);
  std::string header_line;
  std::getline(file, header_line);
  std::ostringstream body;
  body << file.rdbuf();
  if (header_line != format_header_line(body.view()) || !list_.ParseFromString(body.view())) list_.Clear();
}

void CompletionLog::append_jobs(const CompletedJobList& list) {
  change_list([&](CompletedJobList& own_list) {
    auto& jobs = *own_list.mutable_jobs();
    for (const CompletedJob& job : list.jobs()) {
      const auto is_same_run = [&](const CompletedJob& other) {
        return other.job_id() == job.job_id() && other.result_sequence() == job.result_sequence();
      };
      if (std::ranges::none_of(jobs, is_same_run)) *jobs.Add() = job;
    }
    jobs.DeleteSubrange(0, std::max(jobs.size() - kLoggedCompletionCountMax, 0));
  });
}

void CompletionLog::remove_jobs(const std::vector<std::string>& job_ids) {
  change_list([&](CompletedJobList& own_list) {
    auto& jobs = *own_list.mutable_jobs();
    const auto is_removed = [&](const CompletedJob& job) {
      return std::ranges::count(job_ids, job.job_id()) > 0;
    };
    jobs.erase(std::remove_if(jobs.begin(), jobs.end(), is_removed), jobs.end());
  });
}

CompletedJobList CompletionLog::list_jobs() const {
  const std::lock_guard lock(list_mutex_);
  return list_;
}

void CompletionLog::change_list(const std::function<void(CompletedJobList&)>& apply_change) {
  const std::lock_guard file_lock(file_mutex_);
  std::unique_lock list_lock(list_mutex_);
  apply_change(list_);
  const std::string body = list_.SerializeAsString();
  list_lock.unlock();
  const std::string contents = format_header_line(body) + "\n" + body;
  if (const std::optional<Error> error =
          catch_error([&] { replace_file(get_posix_file_system(), path_, as_bytes(contents)); })) {
    spdlog::warn("completion_not_saved error={:?}", error->what());
  }
}

}  // namespace roundtrip
