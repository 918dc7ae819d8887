#include "cluster/coordinator/maintenance/name_releaser.h"

#include <limits>

#include "cluster/control_methods.h"

namespace roundtrip {
namespace {

// Allows for clocks that run at different rates.
constexpr double kLeaseWaitSeconds = 1.25 * kJobNameLeaseSeconds;

}  // namespace

void NameReleaser::release_names() {
  for (Job* job : context_.jobs.list_reserving_jobs()) {
    const auto [entry, is_new] =
        release_times_.try_emplace(job->get_id(), std::numeric_limits<double>::infinity());
    if (is_new) {
      // Before the deletion is durable, another coordinator could still grant a lease.
      context_.environment.confirm_writes([this, job_id = job->get_id()] { revoke_leases(job_id); });
    } else if (context_.get_time_seconds() >= entry->second) {
      release_times_.erase(entry);
      context_.jobs.release_name(*job);
    }
  }
}

void NameReleaser::revoke_leases(const std::string& job_id) {
  release_times_[job_id] = context_.get_time_seconds() + kLeaseWaitSeconds;
  context_.invalidate_job_caches([this, job_id] {
    if (const auto entry = release_times_.find(job_id); entry != release_times_.end()) entry->second = 0;
  });
}

}  // namespace roundtrip
