#include "cluster/node/deletion_log.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <optional>
#include <ranges>
#include <string_view>
#include <unordered_set>
#include <utility>

#include "base/bytes.h"
#include "base/catch_error.h"
#include "storage/file_system.h"

namespace roundtrip {
namespace {

// One job ID per line follows. A damaged ID is harmless, because IDs are random.
constexpr std::string_view kHeaderLine = "roundtrip deleted jobs, version 1";
constexpr size_t kJobIdsPerHeartbeatMax = 4096;

}  // namespace

DeletionLog::DeletionLog(std::filesystem::path path) : path_(std::move(path)) {
  std::ifstream file(path_);
  if (std::string line; std::getline(file, line) && line == kHeaderLine) {
    job_ids_.assign(std::istream_iterator<std::string>(file), {});
  }
  std::erase_if(job_ids_, [](const std::string& job_id) {
    return job_id.size() != 16 || job_id.find_first_not_of("0123456789abcdef") != std::string::npos;
  });
}

void DeletionLog::append_job_ids(const std::vector<std::string>& job_ids) {
  const std::lock_guard file_lock(file_mutex_);
  std::unique_lock ids_lock(ids_mutex_);
  std::unordered_set<std::string> logged_ids(job_ids_.begin(), job_ids_.end());
  for (const std::string& job_id : job_ids) {
    if (logged_ids.insert(job_id).second) job_ids_.push_back(job_id);
  }
  const std::string contents = fmt::format("{}\n{}\n", kHeaderLine, fmt::join(job_ids_, "\n"));
  ids_lock.unlock();
  if (const std::optional<Error> error =
          catch_error([&] { replace_file(get_posix_file_system(), path_, as_bytes(contents)); })) {
    spdlog::warn("deletion_not_saved error={:?}", error->what());
  }
}

std::vector<std::string> DeletionLog::list_job_ids(size_t skipped_count) const {
  const std::lock_guard lock(ids_mutex_);
  const auto page = job_ids_ | std::views::reverse | std::views::drop(skipped_count) |
                    std::views::take(kJobIdsPerHeartbeatMax);
  return {page.begin(), page.end()};
}

}  // namespace roundtrip
