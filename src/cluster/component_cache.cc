#include "cluster/component_cache.h"

#include "cluster/control_methods.h"

namespace roundtrip {
namespace {

constexpr double kRenewalIntervalSeconds = 0.5;
constexpr size_t kEntryCountMax = 64;

}  // namespace

ComponentCache::Lookup ComponentCache::find_components(const std::string& job, uint64_t version, double now) {
  const std::lock_guard lock(mutex_);
  const auto found = entry_by_job_.find(job);
  if (found == entry_by_job_.end()) return {};
  Entry& entry = found->second;
  if (now >= entry.lease_end_time || entry.version != version) return {};
  const bool is_renewal_due = now >= entry.renewal_time;
  if (is_renewal_due) entry.renewal_time = now + kRenewalIntervalSeconds;
  return {entry.components, is_renewal_due};
}

void ComponentCache::store_components(const std::string& job, std::shared_ptr<const JobComponents> components,
                                      uint64_t version, double request_time) {
  const std::lock_guard lock(mutex_);
  if (entry_by_job_.size() >= kEntryCountMax) entry_by_job_.erase(entry_by_job_.begin());
  entry_by_job_[job] = {std::move(components), version, request_time + kJobNameLeaseSeconds,
                        request_time + kRenewalIntervalSeconds};
}

void ComponentCache::renew_lease(const std::string& job, const std::string& job_id, double request_time) {
  const std::lock_guard lock(mutex_);
  const auto found = entry_by_job_.find(job);
  if (found == entry_by_job_.end() || found->second.components->job_id != job_id) return;
  double& lease_end_time = found->second.lease_end_time;
  lease_end_time = std::max(lease_end_time, request_time + kJobNameLeaseSeconds);
}

}  // namespace roundtrip
