// Finds a node that holds up the other workers of an all-to-all phase because it gets little CPU time. Such a
// node is busy while the others wait, and uses far less CPU time per busy second than they do. A node that
// merely has more work uses as much, and is not reported.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "cluster/coordinator/membership.h"

namespace roundtrip {

class SlowNodeDetector {
 public:
  SlowNodeDetector(const Membership& membership, std::span<const NodeIndex> worker_nodes, double now);

  // Call it periodically.
  std::optional<NodeIndex> find_slow_node(double now);

 private:
  struct Host {
    uint32_t worker_count = 0;
    NodeLoad load;  // at the start of the window
    unsigned slow_window_count = 0;
  };

  const Membership& membership_;
  std::map<NodeIndex, Host> hosts_;
  double window_start_time_;
};

}  // namespace roundtrip
