#include "cluster/coordinator/maintenance/name_releaser.h"

#include "cluster/control_methods.h"

namespace roundtrip {
namespace {

// Allows for clocks that run at different rates.
constexpr double kLeaseWaitSeconds = 1.25 * kJobNameLeaseSeconds;
constexpr double kTombstoneRetrySeconds = 0.25;

}  // namespace

void NameReleaser::release_names() {
  for (Job* job : context_.jobs.list_reserving_jobs()) {
    const auto [entry, is_new] = reservations_.try_emplace(job->get_id());
    Reservation& reservation = entry->second;
    if (is_new) {
      // Before the deletion is durable, another coordinator could still grant a lease.
      context_.environment.confirm_writes([this, &reservation] {
        const double now = context_.get_time_seconds();
        // Also without a tombstone, because a deletion must succeed on full disks.
        reservation = {.tombstone_write_time = now, .release_time = now + kLeaseWaitSeconds};
      });
    } else if (context_.get_time_seconds() >= reservation.release_time) {
      reservations_.erase(entry);
      context_.jobs.release_name(*job);
    } else if (context_.get_time_seconds() >= reservation.tombstone_write_time) {
      reservation.tombstone_write_time = Reservation::kUnscheduled;
      write_tombstone(*job);
    }
  }
}

void NameReleaser::write_tombstone(const Job& job) {
  manifests_.write_manifest(job, [this, job_id = job.get_id()](bool is_written) {
    if (is_written) return revoke_leases(job_id);
    if (const auto entry = reservations_.find(job_id); entry != reservations_.end()) {
      entry->second.tombstone_write_time = context_.get_time_seconds() + kTombstoneRetrySeconds;
    }
  });
}

void NameReleaser::revoke_leases(const std::string& job_id) {
  context_.invalidate_job_caches([this, job_id] {
    if (const auto entry = reservations_.find(job_id); entry != reservations_.end())
      entry->second.release_time = 0;
  });
}

}  // namespace roundtrip
