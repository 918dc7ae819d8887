#include "cluster/node/identity/job_log_file.h"

#include <spdlog/spdlog.h>

#include <fstream>
#include <limits>
#include <sstream>
#include <string_view>
#include <system_error>
#include <utility>

#include "base/bytes.h"
#include "base/hash.h"
#include "cluster/witness/quorum.h"
#include "storage/file_system.h"

namespace roundtrip {
namespace {

constexpr std::string_view kFileName = "job-log";
constexpr std::string_view kFileTitle = "roundtrip job log, version 2";
constexpr std::string_view kOldCompletionFileName = "complete-jobs";
constexpr std::string_view kOldDeletionFileName = "deleted-jobs";
constexpr size_t kJobIdBytes = 16;

std::string format_header_line(std::string_view title, std::string_view body) {
  return fmt::format("{}, checksum {:016x}", title, compute_checksum(as_bytes(body)));
}

// Returns an empty message if the file is missing or damaged.
template <class Body>
Body read_body(const std::filesystem::path& path, std::string_view title) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return {};
  std::string header_line;
  std::getline(file, header_line);
  std::ostringstream bytes;
  bytes << file.rdbuf();
  if (Body body; header_line == format_header_line(title, bytes.view()) && body.ParseFromString(bytes.view()))
    return body;
  spdlog::warn("job_log_unreadable path={:?}", path.string());
  return {};
}

// The file `deleted-jobs` has no checksum. A damaged ID in it is harmless, because IDs are random.
JobLogPage read_old_entries(const std::filesystem::path& data_directory) {
  auto page =
      read_body<JobLogPage>(data_directory / kOldCompletionFileName, "roundtrip complete jobs, version 1");
  std::ifstream file(data_directory / kOldDeletionFileName);
  std::string line;
  if (!std::getline(file, line) || line != "roundtrip deleted jobs, version 1") return page;
  while (file >> line) {
    if (line.size() == kJobIdBytes && line.find_first_not_of("0123456789abcdef") == std::string::npos)
      *page.add_entries() = make_deletion_entry(line);
  }
  return page;
}

void add_entries(const JobLogPage& page, JobLog& log) {
  for (const JobLogEntry& entry : page.entries()) log.add_entry(entry);
}

}  // namespace

JobLogFile::JobLogFile(std::filesystem::path data_directory) : data_directory_(std::move(data_directory)) {
  const auto contents = read_body<JobLogWrite>(data_directory_ / kFileName, kFileTitle);
  configuration_ = contents.configuration();
  add_entries(contents.page(), log_);
  add_entries(read_old_entries(data_directory_), log_);
}

void JobLogFile::apply_write(const JobLogWrite& write) {
  const std::lock_guard file_lock(file_mutex_);
  JobLog log = log_;
  add_entries(write.page(), log);
  JobLogWrite contents;
  *contents.mutable_page() = log.read_page("", std::numeric_limits<int>::max());
  *contents.mutable_configuration() =
      replaces_configuration(write.configuration(), configuration_) ? write.configuration() : configuration_;
  const std::string body = contents.SerializeAsString();
  replace_file(get_posix_file_system(), data_directory_ / kFileName,
               as_bytes(format_header_line(kFileTitle, body) + "\n" + body));
  for (const std::string_view name : {kOldCompletionFileName, kOldDeletionFileName}) {
    std::error_code ignored;
    std::filesystem::remove(data_directory_ / name, ignored);
  }
  const std::lock_guard state_lock(state_mutex_);
  std::swap(log_, log);
  configuration_ = contents.configuration();
}

JobLogSummary JobLogFile::get_summary() const {
  const std::lock_guard lock(state_mutex_);
  JobLogSummary summary;
  *summary.mutable_configuration() = configuration_;
  summary.set_digest(log_.get_digest());
  return summary;
}

JobLogPage JobLogFile::read_page(const std::string& last_job_id) const {
  const std::lock_guard lock(state_mutex_);
  return log_.read_page(last_job_id);
}

}  // namespace roundtrip
