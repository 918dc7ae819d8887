#include "cluster/coordinator/pipeline/task_placer.h"

#include <algorithm>

#include "cluster/memory_plan.h"

namespace roundtrip {

TaskPlacer::TaskPlacer(const CoordinatorContext& context, const TaskGraph& graph,
                       const ExecutionTable& executions, std::span<const NodeIndex> unreliable_nodes)
    : context_(context),
      graph_(graph),
      executions_(executions),
      placement_(context.membership, context.copy_count) {
  const auto get_memory_bytes = [&](NodeIndex node) {
    return context.membership[node].get_info().memory_bytes();
  };
  for (const NodeIndex node : unreliable_nodes) {
    // An input file may fit only the largest node.
    const bool is_replaceable = std::ranges::any_of(work_nodes_, [&](NodeIndex other) {
      return other != node && get_memory_bytes(other) >= get_memory_bytes(node);
    });
    if (is_replaceable && 2 * work_nodes_.size() >= placement_.get_nodes().size() + 2)
      std::erase(work_nodes_, node);
  }
  for (NodeIndex node = 0; node < context.membership.size(); ++node) {
    const NodeInfo& info = context.membership[node].get_info();
    work_memory_bytes_.push_back(roundtrip::get_work_memory_bytes(info.memory_bytes()));
    slot_counts_.push_back(context.membership[node].is_up
                               ? get_phase_slot_count(info.thread_count(), work_memory_bytes_.back())
                               : 0);
  }
  for (const NodeIndex node : work_nodes_)
    work_memory_bytes_max_ = std::max(work_memory_bytes_max_, work_memory_bytes_[node]);
}

std::optional<NodeIndex> TaskPlacer::find_node(const Request& request, Slot slot) {
  // A task that reads input files keeps its slot while it does, so a second would only queue.
  const bool waits_for_peers = !graph_.get_stages()[request.task.stage_index].plan.inputs.empty();
  const uint32_t tasks_per_slot = slot == Slot::kSharedAtHome && waits_for_peers ? kTasksPerComputeSlot : 1;
  const uint64_t memory_bytes = std::min(request.memory_bytes, find_work_memory_bytes_max(request.task));
  const auto has_room = [&](NodeIndex node) {
    const ExecutionTable::Load load = executions_.get_load(node);
    return load.execution_count < tasks_per_slot * slot_counts_[node] &&
           std::ranges::count(request.avoided_nodes, node) == 0 &&
           load.memory_bytes + memory_bytes <= work_memory_bytes_[node];
  };
  if (slot != Slot::kIdleAnywhere) {
    const std::optional<NodeIndex> home = get_affinity(request.task).home;
    return home && has_room(*home) ? home : std::nullopt;
  }
  std::optional<NodeIndex> best;
  const auto get_count = [this](NodeIndex node) { return executions_.get_load(node).execution_count; };
  for (const NodeIndex node : list_eligible_nodes(request.task)) {
    if (has_room(node) && (!best || get_count(node) < get_count(*best))) best = node;
  }
  return best;
}

bool TaskPlacer::has_idle_slot() const {
  return std::ranges::any_of(work_nodes_, [this](NodeIndex node) {
    return executions_.get_load(node).execution_count < slot_counts_[node];
  });
}

std::span<const NodeIndex> TaskPlacer::list_eligible_nodes(TaskRef task) {
  const Affinity& affinity = get_affinity(task);
  return affinity.required_nodes ? *affinity.required_nodes : work_nodes_;
}

uint64_t TaskPlacer::find_work_memory_bytes_max(TaskRef task) {
  const std::optional<std::vector<NodeIndex>>& required_nodes = get_affinity(task).required_nodes;
  if (!required_nodes) return work_memory_bytes_max_;
  uint64_t bytes = 0;
  for (const NodeIndex node : *required_nodes) bytes = std::max(bytes, work_memory_bytes_[node]);
  return bytes;
}

std::vector<uint32_t> TaskPlacer::list_colocated_tasks(TaskRef task, NodeIndex node) {
  const std::vector<TaskGraph::Task>& tasks = graph_.get_stages()[task.stage_index].tasks;
  if (tasks[task.task_index].outcome || get_affinity(task).home != node) return {};
  auto& indexes_by_home = task_indexes_[task.stage_index];
  if (indexes_by_home.empty()) {
    for (uint32_t index = 0; index < tasks.size(); ++index)
      indexes_by_home[get_affinity({task.stage_index, index}).home].push_back(index);
  }
  std::erase_if(indexes_by_home[node], [&](uint32_t index) { return tasks[index].outcome.has_value(); });
  return indexes_by_home[node];
}

const TaskPlacer::Affinity& TaskPlacer::get_affinity(TaskRef task) {
  const auto [entry, is_new] = affinities_.try_emplace(task);
  Affinity& affinity = entry->second;
  if (!is_new) return affinity;
  if (const std::vector<std::string>& addresses = graph_.get_plan(task).required_nodes; !addresses.empty()) {
    std::vector<NodeIndex>& nodes = affinity.required_nodes.emplace(resolve_addresses(addresses));
    // An excluded node still runs what no other node can.
    const auto is_usable = [this](NodeIndex node) { return context_.membership[node].is_usable(); };
    if (std::ranges::any_of(nodes, is_usable)) std::erase_if(nodes, std::not_fn(is_usable));
  }
  const std::span<const NodeIndex> eligible = list_eligible_nodes(task);
  const std::vector<NodeIndex> preferred = list_preferred_nodes(task);
  if (const auto home = std::ranges::find_first_of(preferred, eligible); home != preferred.end()) {
    affinity.home = *home;
  } else if (!eligible.empty()) {
    affinity.home = eligible[task.task_index % eligible.size()];
  }
  return affinity;
}

std::vector<NodeIndex> TaskPlacer::list_preferred_nodes(TaskRef task) const {
  const TaskPlan& plan = graph_.get_plan(task);
  std::vector<NodeIndex> nodes = resolve_addresses(plan.preferred_nodes);
  for (const StageInput& input : graph_.get_stages()[task.stage_index].plan.inputs) {
    if (input.producers != StageInput::Producers::kSameIndex) continue;
    if (const auto node = graph_.get_task({input.stage_index, task.task_index}).chunk_node)
      nodes.push_back(*node);
  }
  // A blob that every task reads says nothing about this one.
  const std::vector<TaskPlan>& plans = graph_.get_stages()[task.stage_index].plan.tasks;
  const TaskPlan& neighbor = plans[(task.task_index + 1) % plans.size()];
  if (plan.input_blobs.empty() || (plans.size() > 1 && !neighbor.input_blobs.empty() &&
                                   neighbor.input_blobs[0].id() == plan.input_blobs[0].id())) {
    return nodes;
  }
  // The blob's writer is listed first, which repeats the even spread of the previous phase.
  const BlobRef& blob = plan.input_blobs[0];
  std::vector<NodeIndex> holders = context_.catalog.list_live_holders(blob.id());
  std::ranges::stable_partition(holders, [&](NodeIndex node) {
    return !blob.replicas().empty() && context_.membership[node].get_address() == blob.replicas(0);
  });
  nodes.insert(nodes.end(), holders.begin(), holders.end());
  return nodes;
}

std::vector<NodeIndex> TaskPlacer::resolve_addresses(std::span<const std::string> addresses) const {
  std::vector<NodeIndex> nodes;
  for (const std::string& address : addresses) {
    const std::optional<NodeIndex> node = context_.membership.find_node(address);
    if (node && context_.membership[*node].is_up) nodes.push_back(*node);
  }
  return nodes;
}

std::vector<std::string> TaskPlacer::place_blobs(TaskRef task, NodeIndex node) const {
  std::vector<std::string> addresses =
      placement_.place_copies(node, {}, task.task_index / std::max<size_t>(work_nodes_.size(), 1));
  std::vector<NodeIndex> preferred = resolve_addresses(graph_.get_plan(task).preferred_nodes);
  std::erase_if(preferred, [this](NodeIndex holder) {
    return !context_.membership[holder].is_usable() || !placement_.has_ample_space(holder);
  });
  return preferred.size() >= context_.copy_count ? context_.membership.list_addresses(preferred) : addresses;
}

}  // namespace roundtrip
