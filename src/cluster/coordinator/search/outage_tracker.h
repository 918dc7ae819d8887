// Reacts to search attempts that fail because one of their nodes went down.
#pragma once

#include <cmath>
#include <map>

#include "cluster/coordinator/phases/attempt.h"

namespace roundtrip {

class OutageTracker {
 public:
  explicit OutageTracker(CoordinatorContext& context) : context_(context) {}

  // `attempt` has failed with AttemptFailure::is_node_lost.
  void record_loss(const Attempt& attempt);
  void record_success() { consecutive_loss_count_ = 0; }
  std::optional<Stall> make_stall() const;

 private:
  CoordinatorContext& context_;
  // When each node's latest outage ended an attempt.
  std::map<NodeIndex, double> outage_times_;
  unsigned consecutive_loss_count_ = 0;
  double counted_loss_time_ = -INFINITY;
  NodeIndex last_node_ = 0;
};

}  // namespace roundtrip
