// Frees the names of deleted jobs. A node answers lookups from a cached table under a lease (see
// kJobNameLeaseSeconds), so a name stays reserved until every node has dropped its cache, or until the leases
// of those that do not answer have ended. Before that, the job's tombstone is written, so that a node that
// misses the deletion cannot bring the job back after a loss of the metadata.
#pragma once

#include <limits>
#include <map>
#include <string>

#include "cluster/coordinator/maintenance/manifest_keeper.h"

namespace roundtrip {

class NameReleaser {
 public:
  NameReleaser(CoordinatorContext& context, ManifestKeeper& manifests)
      : context_(context), manifests_(manifests) {}

  void release_names();

 private:
  struct Reservation {
    static constexpr double kUnscheduled = std::numeric_limits<double>::infinity();

    double tombstone_write_time = kUnscheduled;
    double release_time = kUnscheduled;
  };

  void write_tombstone(const Job& job);
  void revoke_leases(const std::string& job_id);

  CoordinatorContext& context_;
  ManifestKeeper& manifests_;
  // By the ID of a deleted job.
  std::map<std::string, Reservation> reservations_;
};

}  // namespace roundtrip
