#include "cli/local/run_record.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cstring>
#include <set>

#include "base/scope_exit.h"
#include "cli/files.h"
#include "cli/output.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;

bool is_unlocked(const fs::path& path) {
  const int descriptor = open(path.c_str(), O_RDWR | O_CLOEXEC);
  if (descriptor < 0) return false;
  const ScopeExit close_file([&] { close(descriptor); });
  return flock(descriptor, LOCK_EX | LOCK_NB) == 0;
}

std::string fetch_job_version(ApiClient& client, const std::string& job) {
  return client.fetch_json({.target = make_job_target(job, "version")}).at("version");
}

void cancel_job(ApiClient& client, const std::string& job, const fs::path& record_path) {
  // The file is empty if its `run` died before it wrote the version.
  std::string version = read_text_file(record_path);
  if (version.empty()) version = fetch_job_version(client, job);
  // The name may belong to a later job by now.
  if (!version.starts_with(record_path.filename().string())) return;
  try {
    client.fetch_body(
        {.method = "POST", .target = make_job_target(job, "cancel", {{"if_version", version}})});
  } catch (const ApiError& error) {
    // Another command has taken the job over.
    if (error.get_kind() == ApiErrorKind::kConflict || error.get_kind() == ApiErrorKind::kUnknownJob) return;
    throw;
  }
  print_message("Cancelled job {}, whose `run` was interrupted. `resume` continues it.", job);
}

}  // namespace

RunRecord::RunRecord(const fs::path& data_directory, const std::string& job_id)
    : path_(data_directory / "runs" / job_id) {
  fs::create_directory(path_.parent_path());
  // No other process may see the file between its creation and its lock.
  const DirectoryLock lock(path_.parent_path());
  descriptor_ = open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666);
  if (descriptor_ >= 0 && flock(descriptor_, LOCK_SH) == 0) return;
  const Error error(ErrorCode::kInternal, "cannot lock {}: {}", path_.string(), std::strerror(errno));
  close(descriptor_);
  throw Error(error);
}

RunRecord::~RunRecord() { close(descriptor_); }

void RunRecord::record_version(ApiClient& client, const std::string& job) const {
  const std::string version = fetch_job_version(client, job);
  if (pwrite(descriptor_, version.data(), version.size(), 0) != std::ssize(version))
    throw Error(ErrorCode::kInternal, "cannot write {}: {}", path_.string(), std::strerror(errno));
}

void RunRecord::cancel_interrupted_jobs(ApiClient& client) const {
  const fs::path directory = path_.parent_path();
  const DirectoryLock lock(directory);
  std::set<std::string> job_ids;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (is_unlocked(entry)) job_ids.insert(entry.path().filename());
  }
  if (job_ids.empty()) return;
  const Json list = client.fetch_json({.target = {{"v1", "jobs"}}, .is_bulk = true});
  for (const Json& job : list.at("jobs")) {
    const bool has_ended = std::set<std::string>{"complete", "failed", "cancelled"}.contains(job.at("state"));
    if (!has_ended && job_ids.contains(job.at("job_id")))
      cancel_job(client, job.at("job"), directory / job.at("job_id").get<std::string>());
  }
  for (const std::string& job_id : job_ids) fs::remove(directory / job_id);
}

void RunRecord::remove_file() const { fs::remove(path_); }

}  // namespace roundtrip
