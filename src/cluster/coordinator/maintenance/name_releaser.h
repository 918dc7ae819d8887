// Frees the names of deleted jobs. A node answers lookups from a cached table under a lease (see
// kJobNameLeaseSeconds), so a name stays reserved until every node has dropped its cache, or until the leases
// of those that do not answer have ended. Before that, the nodes delete the job's blobs and add it to their
// DeletionLog.
#pragma once

#include <limits>
#include <map>
#include <string>

#include "cluster/coordinator/context.h"

namespace roundtrip {

class NameReleaser {
 public:
  explicit NameReleaser(CoordinatorContext& context) : context_(context) {}

  void release_names();

 private:
  struct Reservation {
    static constexpr double kUnscheduled = std::numeric_limits<double>::infinity();

    double release_time = kUnscheduled;
  };

  void broadcast_deletion(const std::string& job_id);
  void revoke_leases(const std::string& job_id);

  CoordinatorContext& context_;
  // By the ID of a deleted job.
  std::map<std::string, Reservation> reservations_;
};

}  // namespace roundtrip
