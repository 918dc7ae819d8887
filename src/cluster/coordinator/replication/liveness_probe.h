// Pings the nodes. A heartbeat proves only that its node ran a moment ago, not that the node still runs or
// accepts connections, and an operator removes disks on the strength of a status.
#pragma once

#include <cmath>
#include <vector>

#include "cluster/coordinator/context.h"

namespace roundtrip {

class LivenessProbe {
 public:
  explicit LivenessProbe(CoordinatorContext& context) : context_(context) {}

  // Has every node that is up pinged after this call. Returns the number of that round.
  uint64_t start_round();
  // Also starts periodic rounds, and clears Member::unreachable_time of the nodes that answer again.
  void send_pings();

  // Whether the node is up, but has not answered since `round` started. Never so for a decommissioned node.
  bool is_unconfirmed(NodeIndex node, uint64_t round) const;
  bool has_unconfirmed_node(uint64_t round) const;
  // How long a report waits for a round.
  double get_round_timeout_seconds() const;

 private:
  struct NodeState {
    bool is_ping_in_flight = false;
    double ping_time = -INFINITY;
    // Of the last ping that was answered.
    uint64_t answered_round = 0;
    uint64_t answered_session = 0;
  };

  void send_ping(NodeIndex node);

  CoordinatorContext& context_;
  std::vector<NodeState> nodes_;
  uint64_t round_count_ = 0;
  double round_start_time_ = context_.get_time_seconds();
  double scan_time_ = 0;
};

}  // namespace roundtrip
