#include "api/server/latest_headers.h"

#include "api/protocol/coverage_headers.h"
#include "api/protocol/job_spec_json.h"

namespace roundtrip {
namespace {

constexpr size_t kCachedJobCountMax = 256;
constexpr size_t kOptionBytesMax = 256;

// Lists and long texts could exceed a client's limit on headers. The job's status has all of them.
std::string format_options(const JobStatus& status) {
  Json options = Json::object();
  const Json specification = describe_job_spec(status.spec());
  for (const auto& [key, value] : specification.items()) {
    if (key != "inputs" && format_json(value).size() <= kOptionBytesMax) options[key] = value;
  }
  if (status.excluded_account_count() > 0)
    options["excluded_account_count"] = status.excluded_account_count();
  if (status.through_account_count() > 0) options["through_account_count"] = status.through_account_count();
  return options.dump(/*indent=*/-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
}

}  // namespace

void LatestHeaders::add_headers(std::string_view job, HttpHeaders& headers) {
  if (!is_latest_name(job)) return;
  const std::string job_id = find_job_id(headers);
  if (job_id.empty()) return;
  std::unique_lock lock(mutex_);
  if (!headers_by_job_id_.contains(job_id)) {
    lock.unlock();
    const JobStatus status = client_.get_job_status_by_id(job_id);
    lock.lock();
    if (headers_by_job_id_.size() >= kCachedJobCountMax) headers_by_job_id_.clear();
    headers_by_job_id_[job_id] = {{kJobNameHeader, status.spec().name()},
                                  {kJobOptionsHeader, format_options(status)}};
  }
  std::ranges::copy(headers_by_job_id_[job_id], std::back_inserter(headers));
}

}  // namespace roundtrip
