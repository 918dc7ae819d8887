// The runnable tasks that have no execution, by their home. Starting what fits takes time in proportion to
// the nodes, not to the tasks.
#pragma once

#include <deque>

#include "cluster/coordinator/pipeline/task_placer.h"

namespace roundtrip {

class TaskQueue {
 public:
  // Starts an execution if a node has room in that kind of slot, and returns whether it did.
  using TaskStarter = std::function<bool(TaskRef task, TaskPlacer::Slot slot)>;

  void clear();
  // Call it in descending order of priority.
  void add_task(TaskRef task, std::optional<NodeIndex> home);

  void start_at_homes(TaskPlacer::Slot slot, const TaskStarter& try_start);
  // Takes the tasks without a home, and then those that would wait longest for theirs.
  void start_anywhere(const TaskPlacer& placer, bool avoids_slow_nodes, const TaskStarter& try_start);

 private:
  std::vector<std::deque<TaskRef>> tasks_by_home_;
  std::vector<TaskRef> homeless_tasks_;
};

}  // namespace roundtrip
