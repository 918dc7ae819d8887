// Finds a node that holds up the others because it gets little CPU time. Such a node is busy, and uses far
// less CPU time per busy second than most nodes do. A node that merely has more work uses as much, and is not
// reported.
#pragma once

#include <optional>
#include <vector>

#include "cluster/coordinator/membership/membership.h"

namespace roundtrip {

class SlowNodeDetector {
 public:
  static constexpr double kSlowSpeedRatioMax = 0.25;

  explicit SlowNodeDetector(const Membership& membership) : membership_(membership) {}

  // Call it periodically. Returns a usable node that has been slow for about a second, and for `seconds_min`.
  std::optional<NodeIndex> find_slow_node(double now, double seconds_min = 0,
                                          double speed_ratio_max = kSlowSpeedRatioMax);
  // Relative to the median node, in the latest interval in which the node was busy; at most 1.
  double get_speed_ratio(NodeIndex node) const { return node < hosts_.size() ? hosts_[node].speed_ratio : 1; }
  // The share of the node's slot time that peers' queries left in the latest interval, relative to that of
  // the median node; at most 1.
  double get_spare_time_ratio(NodeIndex node) const {
    return node < hosts_.size() ? hosts_[node].spare_time_ratio : 1;
  }

 private:
  struct Host {
    NodeLoad load;  // at the start of the window
    double slow_seconds = 0;
    double speed_ratio = 1;
    double spare_time_ratio = 1;
  };

  void update_spare_time_ratios();

  const Membership& membership_;
  std::vector<Host> hosts_;
  double window_start_time_ = 0;
};

}  // namespace roundtrip
