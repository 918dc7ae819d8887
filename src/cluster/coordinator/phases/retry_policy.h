// Decides what follows a failed attempt: a retry at once or later, a visible stall, or the failure of the
// job.
#pragma once

#include <map>
#include <set>

#include "cluster/coordinator/phases/attempt.h"

namespace roundtrip {

class RetryPolicy {
 public:
  explicit RetryPolicy(CoordinatorContext& context) : context_(context) {}

  // Throws the error if no retry can succeed. If no node of `group` is down, the network between two may be:
  // they then probe one another and `blob_holders`, and enough nodes are excluded to avoid every cut pair.
  void record_failure(const AttemptFailure& failure, const std::vector<NodeIndex>& group,
                      const std::set<NodeIndex>& blob_holders = {});
  void record_success(const std::vector<NodeIndex>& group);

  // False during the probes and the backoff.
  bool can_retry() const;
  // The last error, once failures have repeated or if it needs an operator.
  std::optional<Stall> make_stall() const;

 private:
  void start_probes(const std::set<NodeIndex>& sources, const std::set<NodeIndex>& targets);
  void exclude_cut_nodes();

  CoordinatorContext& context_;
  std::optional<Error> last_error_;
  unsigned failure_count_ = 0;
  unsigned defect_count_ = 0;
  std::map<NodeIndex, double> defect_time_by_node_;  // of the last one that was counted
  std::map<NodeIndex, unsigned> failure_count_by_node_;
  double retry_time_ = 0;
  size_t pending_probe_count_ = 0;
  std::map<NodeIndex, std::set<NodeIndex>> cut_peers_;
  CallbackGuard guard_;
};

}  // namespace roundtrip
