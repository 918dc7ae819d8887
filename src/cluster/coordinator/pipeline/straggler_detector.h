// Finds the executions and the sources of chunks that hold up a stage. A wrong finding costs only time.
#pragma once

#include "cluster/coordinator/pipeline/execution_table.h"

namespace roundtrip {

class StragglerDetector {
 public:
  struct Wait {
    const Execution* execution;
    NodeIndex source;
    const ChunkWait* report;

    // Otherwise it is for a recomputation.
    bool is_for_transfer() const { return !execution->is_suspended && report->failure().empty(); }
  };

  StragglerDetector(const Membership& membership, const ExecutionTable& executions)
      : membership_(membership), executions_(executions) {}

  void record_duration(uint32_t stage_index, double seconds);
  // Whether it has run much longer than the finished tasks of its stage.
  bool is_late(const Execution& execution, double now) const;

  // From the last heartbeats. The pointers are valid until the next one, or until an execution is extracted.
  std::vector<Wait> list_waits() const;
  // A node for whose chunks most executions have waited longer than it takes to compute those again, although
  // it sends far less than the other nodes' links can carry.
  std::optional<NodeIndex> find_slow_source(std::span<const Wait> waits) const;
  // The running tasks that deserve another execution. One that waits for a source would wait anywhere, and
  // another execution beside a busy link would only add to the traffic.
  std::vector<TaskRef> list_overdue_tasks(std::span<const Wait> waits, double now) const;

 private:
  // In bytes per second.
  double find_busy_link_rate() const;

  const Membership& membership_;
  const ExecutionTable& executions_;
  std::map<uint32_t, std::vector<double>> sorted_seconds_by_stage_;
};

}  // namespace roundtrip
