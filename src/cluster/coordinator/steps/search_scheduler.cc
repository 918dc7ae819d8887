#include "cluster/coordinator/steps/search_scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/coordinator/steps/disk_projection.h"

namespace roundtrip {
namespace {

// No task starts while the metadata store is this far behind.
constexpr size_t kQueuedTransactionCountMax = 8192;
// The interval of the checks that visit every group or node.
constexpr double kSweepSeconds = 0.1;
// A task gets a second attempt on an idle node after this many quanta, or mean attempt times if those
// are longer, plus this many seconds. A batch of starts is indivisible, so most attempts may overrun their
// slice.
constexpr double kStragglerSliceCount = 2;
constexpr double kStragglerSeconds = 0.5;
constexpr double kAttemptTimeWeight = 1.0 / 64;

}  // namespace

SearchScheduler::SearchScheduler(CoordinatorContext& context, Job& job)
    : context_(context), job_(job), assigner_(context, job), retries_(context), forecaster_(job) {
  restart_obsolete_ranges();
  std::set<uint32_t> queued_ranges;
  for (const auto& [task_id, task] : job.ledger.get_open_tasks()) {
    queue_task(task_id, queued_ranges.insert(task.range_index).second);
  }
}

// A range with a task that no worker of this version can run starts again, and its other tasks end without a
// result.
void SearchScheduler::restart_obsolete_ranges() {
  for (const bool is_restarting : {true, false}) {
    for (auto entry = job_.ledger.get_open_tasks().begin(); entry != job_.ledger.get_open_tasks().end();) {
      const auto& [task_id, open] = *entry++;
      const TaskLedger::Range& range = job_.ledger.get_ranges()[open.range_index];
      if (is_restarting && open.task.has_obsolete_slice() && !range.is_superseded(task_id)) {
        SearchResult result;
        result.set_restarts_range(true);
        result.add_children()->set_first_start(range.first_rank);
        result.mutable_children(0)->set_end_start(range.end_rank);
        context_.jobs.commit_task(job_, task_id, std::move(result));
      } else if (!is_restarting && range.is_superseded(task_id)) {
        context_.jobs.commit_task(job_, task_id, {});
      }
    }
  }
}

void SearchScheduler::queue_task(TaskId task_id, bool may_be_sample) {
  const uint32_t range_index = job_.ledger.get_open_tasks().at(task_id).range_index;
  pending_tasks_.emplace(may_be_sample && forecaster_.needs_sample(range_index) ? 0 : range_index + 1,
                         task_id);
}

bool SearchScheduler::advance_step() {
  const double now = context_.get_time_seconds();
  const bool is_sweep_due = now >= sweep_time_;
  if (is_sweep_due) {
    sweep_time_ = now + kSweepSeconds;
    for (const auto& [group_id, group] : groups_) answered_groups_.insert(group_id);
    replace_slow_node();
  }
  collect_groups();
  if (job_.ledger.get_open_tasks().empty()) return true;

  assigner_.update_assignment();
  if (std::exchange(assigner_version_, assigner_.get_version()) != assigner_.get_version()) refresh_slots();
  if (is_sweep_due) update_forecast();
  job_.stall = find_stall();
  if (assigner_.are_all_partitions_served() && copy_shortage_.empty() && !disk_stall_ &&
      retries_.can_retry()) {
    dispatch_pending_tasks();
    if (is_sweep_due && pending_tasks_.empty()) dispatch_stragglers();
  }
  return false;
}

void SearchScheduler::refresh_slots() {
  placement_.emplace(context_.membership, context_.copy_count);
  copy_shortage_ = placement_->find_copy_shortage();
  nodes_.resize(context_.membership.size());
  const ClusterShape shape = placement_->get_shape();
  thread_count_ = assigner_.select_host_count(shape) * shape.thread_count;
  worker_count_ = 0;
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    nodes_[node].slots = assigner_.get_search_slots(node);
    nodes_[node].placement.clear();
    worker_count_ += nodes_[node].slots.worker_count;
  }
  PhaseCost& cost = job_.get_phase_cost();
  cost.set_worker_count(std::max<uint64_t>(cost.worker_count(), worker_count_));
}

void SearchScheduler::update_forecast() {
  job_.forecast = forecaster_.compute_forecast(thread_count_, worker_count_);
  const double elapsed_seconds = job_.get_phase_cost().seconds();
  if (elapsed_seconds > 0) job_.phase_progress = elapsed_seconds / (elapsed_seconds + job_.forecast.seconds);
  disk_stall_ = check_disk_projection(context_.membership, job_, context_.copy_count);
}

std::optional<Stall> SearchScheduler::find_stall() const {
  if (assigner_.get_stall()) return assigner_.get_stall();
  if (disk_stall_) return disk_stall_;
  if (std::optional<Stall> stall = retries_.make_stall()) return stall;
  if (copy_shortage_.empty()) return std::nullopt;
  return make_node_stall(context_.membership, ErrorCode::kUnavailable, copy_shortage_);
}

void SearchScheduler::replace_slow_node() {
  const std::optional<NodeIndex> node =
      context_.slow_node_detector.find_slow_node(context_.get_time_seconds());
  if (!node) return;
  context_.membership.exclude_slow_node(*node);
  for (auto entry = groups_.begin(); entry != groups_.end();) {
    const auto& [group_id, group] = *entry++;
    if (std::ranges::count(group.attempt->get_worker_nodes(), *node) > 0) remove_group(group_id);
  }
}

void SearchScheduler::collect_groups() {
  for (const GroupId group_id : std::exchange(answered_groups_, {})) {
    const auto group = groups_.find(group_id);
    if (group != groups_.end() && group->second.attempt->poll_completion()) finish_group(group_id);
  }
}

void SearchScheduler::finish_group(GroupId group_id) {
  const Group& group = groups_.at(group_id);
  Attempt& attempt = *group.attempt;
  if (const std::optional<AttemptFailure>& failure = attempt.get_failure()) {
    spdlog::warn("attempt_failed job={} attempt={} node={} error=\"{}\"", job_.get_spec().name(),
                 attempt.get_id(), context_.membership[failure->node].get_address(), failure->error.what());
    // While a partition is missing every task fails, and no node is to blame.
    if (!failure->is_node_lost && assigner_.are_all_partitions_served()) {
      retries_.record_failure(*failure, attempt.get_worker_nodes());
    }
    return remove_group(group_id);
  }
  retries_.record_success(attempt.get_worker_nodes());
  mean_attempt_seconds_ += kAttemptTimeWeight * (attempt.get_elapsed_seconds() - mean_attempt_seconds_);
  std::set<GroupId> competing_groups;
  for (size_t worker = 0; worker < group.task_ids.size(); ++worker) {
    const TaskId task_id = group.task_ids[worker];
    if (!job_.ledger.get_open_tasks().contains(task_id)) continue;
    forecaster_.record_result(task_id, attempt.get_results()[worker], attempt.get_elapsed_seconds());
    commit_result(task_id, std::move(*attempt.get_results()[worker].mutable_search()));
    competing_groups.insert(groups_by_task_.at(task_id).begin(), groups_by_task_.at(task_id).end());
  }
  competing_groups.insert(group_id);
  const auto is_open = [this](TaskId task_id) { return job_.ledger.get_open_tasks().contains(task_id); };
  for (const GroupId other_id : competing_groups) {
    if (std::ranges::none_of(groups_.at(other_id).task_ids, is_open)) remove_group(other_id);
  }
}

void SearchScheduler::commit_result(TaskId task_id, SearchResult result) {
  const size_t child_count = result.children_size();
  const TaskId first_child_id = context_.jobs.commit_task(job_, task_id, std::move(result));
  for (size_t child = 0; child < child_count; ++child) queue_task(first_child_id + child, child == 0);
}

void SearchScheduler::remove_group(GroupId group_id) {
  const Group group = std::move(groups_.extract(group_id).mapped());
  for (const NodeIndex node : group.attempt->get_worker_nodes()) --nodes_[node].busy_count;
  for (const TaskId task_id : group.task_ids) {
    std::vector<GroupId>& groups = groups_by_task_.at(task_id);
    std::erase(groups, group_id);
    if (!groups.empty()) continue;
    groups_by_task_.erase(task_id);
    if (job_.ledger.get_open_tasks().contains(task_id)) queue_task(task_id, /*may_be_sample=*/true);
  }
}

std::vector<NodeIndex> SearchScheduler::select_group_nodes(bool needs_idle_nodes) const {
  std::vector<NodeIndex> chosen;
  std::map<NodeIndex, uint32_t> added_counts;
  const auto try_add_node = [&](const std::vector<NodeIndex>& candidates) {
    std::optional<NodeIndex> best;
    double best_load = 1;
    for (const NodeIndex node : candidates) {
      const NodeSlots& state = nodes_[node];
      if (state.busy_count >= (needs_idle_nodes ? 1 : state.slots.worker_count) ||
          state.slots.worker_count == 0)
        continue;
      const auto added = added_counts.find(node);
      const uint32_t busy_count = state.busy_count + (added == added_counts.end() ? 0 : added->second);
      const double load = static_cast<double>(busy_count) / state.slots.worker_count;
      if (load < best_load) std::tie(best, best_load) = std::pair(node, load);
      if (load == 0) break;
    }
    if (best) ++added_counts[chosen.emplace_back(*best)];
    return best.has_value();
  };
  if (assigner_.get_group_size() == 1) {
    try_add_node(placement_->get_nodes());
  } else if (!std::ranges::all_of(job_.serving_nodes, try_add_node)) {
    chosen.clear();
  }
  return chosen;
}

void SearchScheduler::dispatch_pending_tasks() {
  while (!pending_tasks_.empty() &&
         context_.environment.get_queued_transaction_count() < kQueuedTransactionCountMax) {
    std::vector<NodeIndex> nodes = select_group_nodes(false);
    if (nodes.empty()) return;
    std::vector<TaskId> task_ids;
    while (!pending_tasks_.empty() && task_ids.size() < nodes.size()) {
      task_ids.push_back(pending_tasks_.extract(pending_tasks_.begin()).value().second);
    }
    start_group(std::move(nodes), std::move(task_ids));
  }
}

void SearchScheduler::dispatch_stragglers() {
  const GroupId end_id = next_group_id_;
  for (auto entry = groups_.begin(); entry != groups_.end() && entry->first < end_id; ++entry) {
    const Group& group = entry->second;
    if (group.attempt->get_elapsed_seconds() <
        kStragglerSliceCount * std::max(group.quantum_seconds, mean_attempt_seconds_) + kStragglerSeconds) {
      continue;
    }
    std::vector<TaskId> task_ids = group.task_ids;
    std::erase_if(task_ids, [this](TaskId task_id) {
      return groups_by_task_.at(task_id).size() > 1 || !job_.ledger.get_open_tasks().contains(task_id);
    });
    if (task_ids.empty()) continue;
    // The other members of a straggling cell only wait, but are not idle.
    std::vector<NodeIndex> nodes = select_group_nodes(assigner_.get_group_size() == 1);
    if (nodes.empty()) return;
    spdlog::info("straggler_retried job={} attempt={}", job_.get_spec().name(), group.attempt->get_id());
    start_group(std::move(nodes), std::move(task_ids));
  }
}

void SearchScheduler::start_group(std::vector<NodeIndex> nodes, std::vector<TaskId> task_ids) {
  const GroupId group_id = next_group_id_++;
  const JobSpec& spec = job_.get_spec();
  const double quantum_seconds =
      select_quantum_seconds(worker_count_, job_.get_layout().partition_count(), pending_tasks_.size(),
                             job_.forecast.is_measured ? job_.forecast.seconds : 0);
  AttemptPlan plan{.job_id = job_.get_id(), .graph_id = get_graph_id(job_), .worker_share_bytes = UINT64_MAX};
  for (size_t worker = 0; worker < nodes.size(); ++worker) {
    NodeSlots& state = nodes_[nodes[worker]];
    ++state.busy_count;
    plan.worker_share_bytes = std::min(plan.worker_share_bytes, state.slots.share_bytes);
    SearchRequest& request = *plan.requests.emplace_back().mutable_search();
    *request.mutable_layout() = job_.get_layout();
    request.set_min_length(spec.min_length());
    request.set_max_length(spec.max_length());
    request.set_send_paths(spec.strategy() == STRATEGY_DFS);
    request.set_count_only(spec.count_only());
    request.set_quantum_seconds(quantum_seconds);
    request.set_thread_count(thread_count_);
    if (worker >= task_ids.size()) continue;
    *request.mutable_task() = job_.ledger.get_open_tasks().at(task_ids[worker]).task;
    groups_by_task_[task_ids[worker]].push_back(group_id);
  }
  plan.worker_nodes = std::move(nodes);
  plan.place_copies = [this](NodeIndex node) {
    std::vector<std::string>& placement = nodes_[node].placement;
    if (placement.empty()) placement = placement_->place_copies(node, assigner_.get_partitions_by_node());
    return placement;
  };
  PhaseCost& cost = job_.get_phase_cost();
  cost.set_attempt_count(cost.attempt_count() + 1);
  auto attempt = std::make_unique<Attempt>(context_, std::move(plan),
                                           [this, group_id] { answered_groups_.insert(group_id); });
  groups_.emplace(group_id, Group{std::move(attempt), std::move(task_ids), quantum_seconds});
}

}  // namespace roundtrip
