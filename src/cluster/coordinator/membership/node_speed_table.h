// How fast each node computes, relative to the others. The measure is the work done per second in which a
// compute slot was held. It therefore includes slow cores, stolen time and the CPU time of the network stack,
// but not the waits for other nodes. It affects only where work runs, never a result.
#pragma once

#include <span>
#include <vector>

#include "cluster/coordinator/membership/membership.h"

namespace roundtrip {

class NodeSpeedTable {
 public:
  struct WorkSample {
    NodeIndex node;
    double work;  // in any unit that the samples of one call share
    double busy_slot_seconds;
  };

  // Limit the effect of a pause, or of work that was wrongly taken to be comparable.
  static constexpr double kSpeedMin = 1.0 / 3;
  static constexpr double kSpeedMax = 1.5;

  // `samples` cover one interval in which their nodes did the same kind of work.
  void record_work(std::span<const WorkSample> samples);
  // 1 for the median node, and for a node with few samples.
  double get_speed(NodeIndex node) const;

 private:
  struct Totals {
    double expected_seconds = 0;  // that the median node would have needed
    double busy_seconds = 0;
  };

  std::vector<Totals> totals_;  // by node
};

}  // namespace roundtrip
