// Tells the nodes that have finished their tasks of a stage which chunks to pull from one another meanwhile.
// Busy nodes take no part, so the stage ends no later. See pipeline/chunk_prefetcher.h.
#pragma once

#include "cluster/coordinator/pipeline/execution_table.h"

namespace roundtrip {

// For the last stage of `graph`.
class PrefetchPlanner {
 public:
  PrefetchPlanner(const Membership& membership, const TaskGraph& graph, const ExecutionTable& executions,
                  double start_time)
      : membership_(membership), graph_(graph), executions_(executions), round_time_(start_time) {}

  // Call it often. The commands lack their scope and their reply size. A task without preferences runs on the
  // element of `default_homes` at its index, modulo their number.
  std::map<NodeIndex, PrefetchCommand> plan_round(std::span<const NodeIndex> work_nodes,
                                                  std::span<const NodeIndex> default_homes, double now);

 private:
  std::map<NodeIndex, std::vector<uint32_t>> group_destinations(
      const PrefetchedInput& input, std::span<const NodeIndex> default_homes) const;

  const Membership& membership_;
  const TaskGraph& graph_;
  const ExecutionTable& executions_;
  double round_time_;
  std::set<NodeIndex> informed_nodes_;
};

}  // namespace roundtrip
