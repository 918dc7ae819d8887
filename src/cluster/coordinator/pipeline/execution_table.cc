#include "cluster/coordinator/pipeline/execution_table.h"

#include <algorithm>

namespace roundtrip {

void ExecutionTable::add_execution(const Execution& execution) {
  executions_.emplace(execution.id, execution);
  ids_by_task_.emplace(execution.task, execution.id);
  loads_.resize(std::max<size_t>(loads_.size(), execution.node + 1));
  ++loads_[execution.node].execution_count;
  loads_[execution.node].memory_bytes += execution.memory_bytes;
}

void ExecutionTable::mark_cancelled(uint64_t id) {
  Execution& execution = executions_.at(id);
  if (std::exchange(execution.is_cancelled, true)) return;
  const auto [first, end] = ids_by_task_.equal_range(execution.task);
  ids_by_task_.erase(std::find_if(first, end, [id](const auto& entry) { return entry.second == id; }));
  loads_[execution.node].memory_bytes -= execution.memory_bytes;
}

std::optional<Execution> ExecutionTable::extract_execution(uint64_t id) {
  if (!executions_.contains(id)) return std::nullopt;
  const Execution execution = executions_.at(id);
  mark_cancelled(id);
  executions_.erase(id);
  --loads_[execution.node].execution_count;
  return execution;
}

std::vector<Execution> ExecutionTable::list_executions(TaskRef task) const {
  std::vector<Execution> executions;
  for (auto [entry, end] = ids_by_task_.equal_range(task); entry != end; ++entry) {
    executions.push_back(executions_.at(entry->second));
  }
  return executions;
}

}  // namespace roundtrip
