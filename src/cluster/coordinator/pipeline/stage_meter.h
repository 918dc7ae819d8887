// Measures one stage: the work that each node has finished, and how long it held its compute slots for that.
#pragma once

#include "cluster/coordinator/membership/node_speed_table.h"
#include "pipeline/stage.h"

namespace roundtrip {

// Relative to the other tasks of the stage. A task's memory grows with its input.
inline double estimate_task_work(const TaskPlan& task) {
  return static_cast<double>(std::max<uint64_t>(task.memory_bytes, 1));
}

class StageMeter {
 public:
  // At the start of the stage.
  explicit StageMeter(const Membership& membership);

  void count_task(NodeIndex node, const TaskPlan& task);
  // Omits the nodes that have finished no task, or have been down.
  std::vector<NodeSpeedTable::WorkSample> list_samples() const;

 private:
  struct NodeWork {
    uint64_t session;
    double start_busy_seconds;
    double work = 0;
  };

  const Membership& membership_;
  std::vector<NodeWork> nodes_;
};

}  // namespace roundtrip
