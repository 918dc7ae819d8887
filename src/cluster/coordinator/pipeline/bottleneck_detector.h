// Finds the nodes that set the pace of a run, whatever slows them: their processors, their host or their
// link. Among hundreds of machines there are always a few, and every shuffle waits for the slowest.
//
// A node is charged the time that other nodes' tasks wait for it alone, and the time in which its own tasks
// are late while those of most nodes are not. It is reported once that exceeds what its work is worth.
#pragma once

#include "cluster/coordinator/pipeline/straggler_detector.h"

namespace roundtrip {

class BottleneckDetector {
 public:
  BottleneckDetector(const Membership& membership, const ExecutionTable& executions,
                     const StragglerDetector& stragglers, double start_time)
      : membership_(membership), executions_(executions), stragglers_(stragglers), start_time_(start_time) {}

  // Call it periodically. Reports each node at most once.
  std::optional<NodeIndex> find_bottleneck(std::span<const StragglerDetector::Wait> waits, double now,
                                           bool charges_late_tasks);

 private:
  struct Account {
    uint64_t start_sent_bytes = 0;
    double wait_seconds = 0;
    double late_seconds = 0;
    bool is_reported = false;
  };

  void charge_late_nodes(double seconds, double now);
  double get_sent_bytes(NodeIndex node) const;

  const Membership& membership_;
  const ExecutionTable& executions_;
  const StragglerDetector& stragglers_;
  const double start_time_;
  double check_time_ = start_time_;
  std::vector<Account> accounts_;
};

}  // namespace roundtrip
