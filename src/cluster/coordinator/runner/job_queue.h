// Selects the job to run: of those with the highest priority, the one that was queued first, unless it is
// deferred. A job is deferred when it cannot continue for a cause that does not affect other jobs. It stays
// stalled, and runs again after another has ended, or after the cluster has gained a node.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/coordinator/context.h"

namespace roundtrip {

class JobQueue {
 public:
  explicit JobQueue(CoordinatorContext& context) : context_(context) {}

  // If every open job is deferred, returns the one that was deferred first.
  Job* find_next_job() const;
  bool is_deferred(const Job& job) const { return deferral_by_job_.contains(job.get_id()); }
  // The job that would run if `job` were deferred.
  Job* find_other_job(const Job* job) const;
  // Whether a job that is not deferred has a higher priority than `job`.
  bool has_higher_priority_job(const Job& job) const;

  void defer_job(Job& job, Stall stall);
  void remove_deferral(Job& job);
  // The deferred jobs regain their positions, and show their stalls until they run.
  void end_deferrals() { deferral_by_job_.clear(); }
  // A deferred job that lacks nodes is queued again once a node has returned or joined.
  void remove_outdated_deferrals();

 private:
  struct Deferral {
    double time = 0;
    std::optional<std::vector<NodeIndex>> up_nodes;  // ascending; only if the stall names missing nodes
  };

  CoordinatorContext& context_;
  std::map<std::string, Deferral> deferral_by_job_;
};

}  // namespace roundtrip
