// The share of each machine's recent busy time that its hypervisor gave to other virtual machines. Such a
// machine also answers every message late, so it delays a stage even if it runs few tasks. The table affects
// only where work runs, never a result.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "cluster/coordinator/membership/membership.h"

namespace roundtrip {

class StealTimeTable {
 public:
  // `times` are the cumulative counters of a heartbeat.
  void record_times(NodeIndex node, const MachineTimes& times, double now);
  // 0 for a node without samples.
  double get_stolen_share(NodeIndex node) const;
  // The elements of `nodes` whose share is far above their median: at most a tenth, the highest shares first.
  std::set<NodeIndex> select_contended_nodes(std::span<const NodeIndex> nodes) const;

 private:
  struct Entry {
    MachineTimes last_times;
    double last_time = 0;
    // Sums whose terms decay with their age.
    double busy_seconds = 0;
    double stolen_seconds = 0;
  };

  std::vector<Entry> entries_;  // by node
};

}  // namespace roundtrip
