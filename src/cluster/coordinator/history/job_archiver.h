// Reduces the older complete jobs to one record each. Their manifests first get more copies than other blobs,
// because they then are the only list of the jobs' blobs.
#pragma once

#include "cluster/coordinator/replication/repair.h"

namespace roundtrip {

class JobArchiver {
 public:
  JobArchiver(CoordinatorContext& context, const Repairer& repairer)
      : context_(context), repairer_(repairer) {}

  void archive_jobs();

 private:
  void try_archive_job(Job& job);

  CoordinatorContext& context_;
  const Repairer& repairer_;
  double scan_time_ = 0;
};

}  // namespace roundtrip
