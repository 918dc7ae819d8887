// Distributes the tasks of a stage in proportion to the capacities of the nodes. Taking tasks from the queues
// of slow nodes cannot do that: a node has a few tasks per slot, and starts half of them at once.
#pragma once

#include <span>
#include <vector>

#include "cluster/coordinator/membership/membership.h"

namespace roundtrip {

struct BalancedTask {
  double work;
  NodeIndex home;
  // Other nodes on which the task moves no more bytes than on `home`.
  std::vector<NodeIndex> equivalent_nodes;
  // On any other node, the task takes this many times as long.
  double remote_work_factor = 1;
};

// Changes the homes of tasks until no move shortens the time of a node much. `capacities` is the work per
// second by node; a node with 0 gets no further task. Every node also has `fixed_work`, which cannot move.
void balance_homes(std::span<BalancedTask> tasks, std::span<const double> capacities, double fixed_work = 0);

}  // namespace roundtrip
