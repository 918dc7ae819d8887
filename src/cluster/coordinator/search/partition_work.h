// Estimates how the remaining work of the strategy join is divided among the partitions. Partitions of equal
// size can differ much in it: one more hub makes a fifth more.
#pragma once

#include <vector>

#include "cluster/control.pb.h"
#include "cluster/coordinator/state/job.h"

namespace roundtrip {

// Parts of the remaining work.
struct WorkShares {
  std::vector<double> by_partition;  // see PartitionDemand::work_share
  double slice_share = 0;
};

class PartitionWorkEstimator {
 public:
  explicit PartitionWorkEstimator(const Job& job) : job_(job) {}

  // Call it before `result` is committed.
  void record_result(TaskId task_id, const WorkerResult& result);
  WorkShares estimate_work_shares() const;

 private:
  struct Totals {
    double cpu_seconds = 0;
    double count = 0;
  };

  const Job& job_;
  Totals slice_totals_;
  Totals range_totals_;  // of the tasks that have deferred no slice, in whole ranges
};

}  // namespace roundtrip
