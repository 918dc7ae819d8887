#include "cluster/coordinator/pipeline/task_queue.h"

#include <algorithm>

namespace roundtrip {

void TaskQueue::clear() {
  for (std::deque<TaskRef>& tasks : tasks_by_home_) tasks.clear();
  homeless_tasks_.clear();
}

void TaskQueue::add_task(TaskRef task, std::optional<NodeIndex> home) {
  if (!home) return homeless_tasks_.push_back(task);
  if (*home >= tasks_by_home_.size()) tasks_by_home_.resize(*home + 1);
  tasks_by_home_[*home].push_back(task);
}

void TaskQueue::start_at_homes(TaskPlacer::Slot slot, const TaskStarter& try_start) {
  for (std::deque<TaskRef>& tasks : tasks_by_home_) {
    while (!tasks.empty() && try_start(tasks.front(), slot)) tasks.pop_front();
  }
}

void TaskQueue::start_anywhere(const TaskPlacer& placer, bool avoids_slow_nodes,
                               const TaskStarter& try_start) {
  bool has_idle_slot = placer.has_idle_slot(avoids_slow_nodes);
  if (!has_idle_slot) return;
  const auto try_start_anywhere = [&](TaskRef task) {
    if (!has_idle_slot || !try_start(task, TaskPlacer::Slot::kIdleAnywhere)) return false;
    has_idle_slot = placer.has_idle_slot(avoids_slow_nodes);
    return true;
  };
  std::erase_if(homeless_tasks_, try_start_anywhere);
  std::vector<std::pair<size_t, NodeIndex>> heap;  // of the lengths of the queues
  for (NodeIndex home = 0; home < tasks_by_home_.size(); ++home) {
    if (!tasks_by_home_[home].empty()) heap.emplace_back(tasks_by_home_[home].size(), home);
  }
  std::ranges::make_heap(heap);
  while (has_idle_slot && !heap.empty()) {
    std::ranges::pop_heap(heap);
    auto& [length, home] = heap.back();
    if (length == 0 || !try_start_anywhere(tasks_by_home_[home].back())) {
      heap.pop_back();
      continue;
    }
    tasks_by_home_[home].pop_back();
    --length;
    std::ranges::push_heap(heap);
  }
}

}  // namespace roundtrip
