#include "cluster/coordinator/pipeline/task_scheduler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "cluster/coordinator/planning/contended_nodes.h"
#include "cluster/memory_plan.h"

namespace roundtrip {
namespace {

// A new coordinator waits this long for the nodes' listings before it starts tasks without some.
constexpr double kListingSecondsMax = 2;
// Nodes that keep going down could lose chunks faster than they are recomputed.
constexpr uint32_t kUnreliableOutageCount = 2;
// Saving every output on every node costs more than recomputing after rarer restarts.
constexpr size_t kFrequentRestartCount = 3;
constexpr double kFrequentRestartSeconds = 15;
constexpr double kStragglerCheckSeconds = 0.1;
constexpr double kFaultyReaderExclusionSeconds = 10;
// An execution names its node as slow if a later one finished in this fraction of its time.
constexpr double kSlowDurationRatio = 0.4;
// A task on a healthy node may wait almost this long before it bypasses a slow or unreachable peer.
constexpr double kSlowSecondsMin = 3;
// For this long after its stage begins, a task with preferred nodes waits for them.
constexpr double kPreferenceSeconds = 1;
// The commands of all groups are in memory at once, so tasks with long lists of files are sent one by one.
constexpr size_t kGroupedArgumentBytesMax = 4 << 20;
// In a smaller cluster the coordinator answers at once, and single commands report a bad file sooner.
constexpr size_t kPinnedGroupNodeCountMin = 24;
// A slow node takes the tasks of other homes only after the run has made no progress for this long.
constexpr double kSlowNodeDelaySeconds = 1;
// At most one node in this many is relieved as a bottleneck in a run.
constexpr size_t kNodesPerBottleneck = 32;
// The least memory that an input file needs is known only up to the allocation that was refused.
constexpr uint64_t kInputMemoryGrowthFactor = 3;
// On a larger node, a task's buffers and sorted rows grow to less than a third of the work memory.
constexpr double kInputMemoryAdviceFactor = 1.5;

std::optional<Error> check_blobs(const TaskOutcome& outcome, unsigned copy_count) {
  for (const BlobRef& blob : outcome.blobs()) {
    if (std::optional<Error> error = find_missing_copies(blob, copy_count)) return error;
  }
  return std::nullopt;
}

bool is_grouped(const StagePlan& plan) {
  return plan.dispatch == TaskDispatch::kGrouped || plan.dispatch == TaskDispatch::kRelayed;
}

}  // namespace

TaskScheduler::TaskScheduler(CoordinatorContext& context, Options options)
    : context_(context), options_(std::move(options)) {}

bool TaskScheduler::poll_completion() {
  synchronize_nodes();
  for (const std::function<void()>& handle_reply : std::exchange(reply_handlers_, {})) handle_reply();
  const size_t stage_count = graph_.get_stages().size();
  const bool has_finished = graph_.advance_stages();
  if (stage_count > 0 && (has_finished || graph_.get_stages().size() > stage_count))
    finish_stage(graph_.get_stages()[stage_count - 1].plan);
  for (const TaskGraph::Stage& stage : graph_.get_stages() | std::views::drop(stage_count)) {
    is_stage_undispatched_ = true;
    stage_start_time_ = context_.get_time_seconds();
    spdlog::info("stage_started run={} stage={} task_count={} adopted_count={}", options_.run_id,
                 stage.plan.program, stage.tasks.size(), stage.finished_count);
  }
  return has_finished && !graph_.discard_blobs(std::bind_front(&TaskScheduler::is_blob_lost, this));
}

void TaskScheduler::synchronize_nodes() {
  const Membership& membership = context_.membership;
  nodes_.resize(membership.size());
  if (std::exchange(membership_version_, membership.get_version()) == membership.get_version()) return;
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    NodeState& state = nodes_[node];
    const uint64_t session = membership[node].is_up ? membership[node].session : 0;
    if (state.session == session) continue;
    if (state.session != 0) {
      discard_chunks(node, "the node went down");
      if (++state.outage_count == kUnreliableOutageCount) {
        roles_.unreliable_nodes.push_back(node);
        roles_.unbound_nodes.insert(node);
      }
    }
    state.session = session;
    state.up_time = context_.get_time_seconds();
    if (session != 0 && state.outage_count > 0) restart_times_.push_back(state.up_time);
    // The node still has its chunks if it was only silent, or has saved them.
    if (session != 0 && (options_.is_inherited || state.has_tasks)) request_listing(node);
  }
  placer_.emplace(context_, graph_, executions_, roles_);
  if (!graph_.get_stages().empty() && graph_.get_stages().back().plan.dispatch == TaskDispatch::kBalanced)
    placer_->balance_stage(graph_.get_stages().size() - 1);
  queue_version_.reset();
  std::vector<uint64_t> lost_ids;
  for (const auto& [id, execution] : executions_.get_executions()) {
    if (execution.session != nodes_[execution.node].session) lost_ids.push_back(id);
  }
  for (const uint64_t id : lost_ids) executions_.extract_execution(id);
}

void TaskScheduler::request_listing(NodeIndex node) {
  NodeCommand command;
  command.set_list_tasks(options_.run_id);
  nodes_[node].has_tasks = true;
  ++pending_listing_count_;
  send_command(node, std::move(command), kCommandTimeoutSeconds,
               [this, node, session = nodes_[node].session](const std::optional<Error>&, CommandReply reply) {
                 --pending_listing_count_;
                 if (nodes_[node].session != session) return;
                 queue_version_.reset();
                 for (TaskOutcome& outcome : *reply.mutable_task_outcomes()) {
                   if (!check_blobs(outcome, context_.copy_count))
                     graph_.adopt_outcome(node, std::move(outcome));
                 }
               });
}

void TaskScheduler::send_command(NodeIndex node, NodeCommand command, double timeout_seconds,
                                 CommandCallback handle) {
  context_.send_command(
      node, std::move(command), timeout_seconds,
      guard_.wrap_callback(
          [this, handle = std::move(handle)](std::optional<Error> error, CommandReply reply) {
            reply_handlers_.emplace_back(std::bind_front(handle, std::move(error), std::move(reply)));
          }));
}

// The inventories lag, so a holder that has been up since the write counts too.
bool TaskScheduler::is_blob_lost(const BlobRef& blob, double start_time) const {
  return !context_.catalog.is_reachable(blob) &&
         std::ranges::none_of(blob.replicas(), [&](const std::string& address) {
           const std::optional<NodeIndex> node = context_.membership.find_node(address);
           return node && nodes_[*node].session != 0 && nodes_[*node].up_time <= start_time;
         });
}

void TaskScheduler::start_tasks() {
  synchronize_nodes();
  const double now = context_.get_time_seconds();
  if (!retries_.can_retry() || (pending_listing_count_ > 0 && now < start_time_ + kListingSecondsMax)) return;
  if (std::exchange(is_stage_undispatched_, false)) dispatch_new_stage();
  refill_queue();
  start_queued_tasks();
  start_prefetches();
  if (now < straggler_check_time_ + kStragglerCheckSeconds) return;
  straggler_check_time_ = now;
  resolve_waits();
  treat_stragglers();
  if (const double progress = get_progress(); std::exchange(progress_, progress) != progress)
    progress_time_ = now;
}

void TaskScheduler::finish_stage(const StagePlan& plan) {
  std::vector<std::pair<double, NodeIndex>> finish_seconds;
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (const double time = std::exchange(nodes_[node].finish_time, 0); time > 0)
      finish_seconds.emplace_back(time - stage_start_time_, node);
  }
  std::ranges::sort(finish_seconds);
  if (const size_t count = finish_seconds.size(); count > 0) {
    spdlog::info(
        "stage_finished run={} stage={} node_count={} p10_seconds={:.2f} p50_seconds={:.2f} "
        "p90_seconds={:.2f} seconds={:.2f} last_node={}",
        options_.run_id, plan.program, count, finish_seconds[count / 10].first,
        finish_seconds[count / 2].first, finish_seconds[count * 9 / 10].first, finish_seconds.back().first,
        context_.membership[finish_seconds.back().second].get_address());
  }
  if (stage_meter_) context_.node_speeds.record_work(stage_meter_->list_samples());
  stage_meter_.reset();
  prefetch_planner_.reset();
  has_stage_blobs_ = false;
}

// A stage that starts with lost inputs or with adopted tasks is left to the queue.
void TaskScheduler::dispatch_new_stage() {
  const uint32_t stage_index = graph_.get_stages().size() - 1;
  const TaskGraph::Stage& stage = graph_.get_stages().back();
  std::vector<TaskRef> tasks = graph_.list_runnable_tasks();
  if (tasks.empty() || tasks.size() != stage.tasks.size() || tasks.front().stage_index != stage_index ||
      std::ranges::any_of(stage.tasks, [](const auto& task) { return task.inherited_node.has_value(); }))
    return;
  prefetch_planner_.emplace(context_.membership, graph_, executions_, context_.get_time_seconds());
  // The tasks of the other stages would have to move their state.
  if (stage_index == 0 || stage.plan.dispatch == TaskDispatch::kBalanced) {
    roles_.contended_nodes = select_contended_nodes(context_, stage.plan.program);
    placer_.emplace(context_, graph_, executions_, roles_);
    queue_version_.reset();
  }
  if (stage.plan.dispatch == TaskDispatch::kBalanced) placer_->balance_stage(stage_index);
  if (!is_grouped(stage.plan)) stage_meter_.emplace(context_.membership);
  // No node could take such tasks from another, and a slot would idle until each next command.
  const bool are_tasks_pinned = placer_->get_work_nodes().size() >= kPinnedGroupNodeCountMin &&
                                std::ranges::all_of(stage.plan.tasks, [](const TaskPlan& task) {
                                  return task.required_nodes.size() == 1;
                                });
  if (are_tasks_pinned) pinned_stage_index_ = stage_index;
  if (is_grouped(stage.plan) || are_tasks_pinned) start_groups(stage.plan, std::move(tasks));
}

void TaskScheduler::start_groups(const StagePlan& plan, std::vector<TaskRef> tasks) {
  size_t argument_bytes = 0;
  for (const TaskPlan& task : plan.tasks) argument_bytes += task.arguments.size();
  if (argument_bytes > kGroupedArgumentBytesMax) return;
  graph_.sort_by_priority(tasks);
  std::map<NodeIndex, std::vector<TaskRef>> tasks_by_home;
  for (const TaskRef task : tasks) {
    if (const std::optional<NodeIndex> home = placer_->find_home(task)) tasks_by_home[*home].push_back(task);
  }
  std::erase_if(tasks_by_home, [this](const auto& entry) {
    return !placer_->find_node(make_request(entry.second.front()), TaskPlacer::Slot::kIdleAtHome);
  });
  std::map<NodeIndex, RelayMembers> relay_groups;
  if (plan.dispatch == TaskDispatch::kRelayed)
    relay_groups = plan_relay_groups(tasks_by_home, context_.membership, *placer_);
  for (const auto& [home, group] : tasks_by_home) start_group(group, home, std::move(relay_groups[home]));
}

void TaskScheduler::refill_queue() {
  const std::vector<TaskRef>& runnable_tasks = graph_.list_runnable_tasks();
  if (std::exchange(queue_version_, graph_.get_runnable_version()) == graph_.get_runnable_version()) return;
  send_moves(executions_.update_suspensions(runnable_tasks, context_.get_time_seconds()));
  std::vector<TaskRef> tasks;
  for (const TaskRef task : runnable_tasks) {
    if (executions_.is_running(task)) continue;
    if (const std::optional<NodeIndex> node = graph_.extract_inherited_node(task)) {
      start_execution(task, *node);
    } else {
      tasks.push_back(task);
    }
  }
  graph_.sort_by_priority(tasks);
  queue_.clear();
  has_unplaceable_task_ = false;
  for (const TaskRef task : tasks) {
    const std::optional<NodeIndex> home = placer_->find_home(task);
    has_unplaceable_task_ |= !home;
    const auto state = task_states_.find(task);
    const bool may_avoid_home = state != task_states_.end() &&
                                (state->second.unconfirmed_failure || state->second.input_memory_bytes > 0);
    queue_.add_task(task, may_avoid_home ? std::nullopt : home);
  }
}

void TaskScheduler::start_queued_tasks() {
  const bool is_stage_new = context_.get_time_seconds() < stage_start_time_ + kPreferenceSeconds;
  const TaskQueue::TaskStarter try_start = [&](TaskRef task, TaskPlacer::Slot slot) {
    // A home that runs no bound task may be unable to start one, and none would ever be overdue.
    const bool awaits_home =
        (is_stage_new && !graph_.get_plan(task).preferred_nodes.empty()) ||
        (placer_->is_bound_to_home(task) && executions_.get_load(*placer_->find_home(task)).bound_count > 0);
    return !(slot == TaskPlacer::Slot::kIdleAnywhere && awaits_home) && try_start_execution(task, slot);
  };
  queue_.start_at_homes(TaskPlacer::Slot::kIdleAtHome, try_start);
  queue_.start_anywhere(*placer_, should_avoid_slow_nodes(), try_start);
  queue_.start_at_homes(TaskPlacer::Slot::kSharedAtHome, try_start);
}

void TaskScheduler::start_prefetches() {
  if (!prefetch_planner_) return;
  for (auto& [node, prefetch] : prefetch_planner_->plan_round(placer_->get_work_nodes(), roles_.default_homes,
                                                              context_.get_time_seconds())) {
    prefetch.set_scope(scheduler_id_);
    prefetch.set_reply_bytes(options_.buffers.reply_bytes());
    NodeCommand command;
    *command.mutable_prefetch_chunks() = std::move(prefetch);
    nodes_[node].has_tasks = true;
    context_.send_command(node, std::move(command), kCommandTimeoutSeconds);
  }
}

void TaskScheduler::send_moves(const std::set<NodeIndex>& nodes) {
  if (nodes.empty()) return;
  NodeCommand command;
  *command.mutable_move_chunks() = graph_.list_moves(context_.membership);
  for (const NodeIndex node : nodes) {
    context_.send_command(node, command, kCommandTimeoutSeconds);
    context_.membership[node].chunk_waits.clear();
  }
}

// Finds the readers that have missed a move, and the chunks that a node that is up has lost.
void TaskScheduler::resolve_waits() {
  std::set<NodeIndex> uninformed_nodes;
  for (const auto& [execution, source, report] : stragglers_.list_waits()) {
    const TaskGraph::Task* producer = graph_.find_task(report->stage_id(), report->producer());
    if (producer == nullptr || !producer->chunk_node ||
        (producer->chunk_node == source && report->failure().empty()))
      continue;
    if (producer->move_version > 0 && report->move_version() < graph_.get_move_version()) {
      uninformed_nodes.insert(execution->node);
    } else if (producer->chunk_node == source && !execution->is_suspended) {
      // The pull of a suspended execution may have failed for a chunk that is known to be lost.
      discard_chunks(source, report->failure());
      retries_.record_failure(
          {Error(ErrorCode::kUnavailable, "its chunks cannot be read: {}", report->failure()), source},
          {source});
    }
  }
  send_moves(uninformed_nodes);
}

void TaskScheduler::treat_stragglers() {
  OptionalExclusions& exclusions = context_.optional_exclusions;
  const double now = context_.get_time_seconds();
  if (const auto node = context_.slow_node_detector.find_slow_node(now))
    exclusions.try_exclude_node(*node, OptionalExclusions::Duration::kOnce);
  const std::vector<StragglerDetector::Wait> waits = stragglers_.list_waits();
  if (const std::optional<NodeIndex> source = stragglers_.find_slow_source(waits);
      source && exclusions.try_exclude_node(*source, OptionalExclusions::Duration::kWholeJob,
                                            "it sends much more slowly than the other nodes")) {
    discard_chunks(*source, "the node sends slowly", /*keeps_irreplaceable_chunks=*/true);
  }
  // A task that writes a blob is also late if another holder of the blob is slow.
  if (const auto node = bottlenecks_.find_bottleneck(waits, now, /*charges_late_tasks=*/!has_stage_blobs_))
    relieve_bottleneck(*node);
  for (const TaskRef task : stragglers_.list_overdue_tasks(waits, now)) {
    for (const Execution& execution : executions_.list_executions(task)) {
      if (execution.is_bound) unbind_node(execution.node);
    }
    if (std::ranges::binary_search(graph_.list_runnable_tasks(), task) &&
        try_start_execution(task, TaskPlacer::Slot::kIdleAnywhere)) {
      spdlog::info("task_speculated run={} task={:?}", options_.run_id, graph_.describe_task(task));
    }
  }
}

void TaskScheduler::unbind_node(NodeIndex node) {
  if (roles_.unbound_nodes.insert(node).second) membership_version_ = 0;
}

// The node keeps its chunks and its bound tasks. The other tasks are cancelled instead of raced, because they
// compete with serving the chunks.
void TaskScheduler::relieve_bottleneck(NodeIndex node) {
  Membership& membership = context_.membership;
  if (membership[node].is_usable()) {
    if (++bottleneck_count_ > membership.get_active_count() / kNodesPerBottleneck) return;
    const std::string cause = "the other nodes have waited for it; check its CPU and its link";
    spdlog::warn("bottleneck_relieved run={} node={}", options_.run_id, membership[node].get_address());
    if (context_.running_job != nullptr && context_.running_job->record.phase() == PHASE_INGEST) {
      if (!context_.optional_exclusions.try_exclude_node(node, OptionalExclusions::Duration::kWholeJob,
                                                         cause))
        return;
    } else {
      // The plan of the search counts on the node.
      membership.record_warning(node, cause);
      roles_.unreliable_nodes.push_back(node);
      membership_version_ = 0;
    }
  }
  for (const auto& [id, execution] : executions_.get_executions()) {
    if (execution.node == node && !execution.is_cancelled && !execution.is_bound &&
        can_run_elsewhere(execution.task, node))
      cancel_execution(execution);
  }
  queue_version_.reset();
}

TaskPlacer::Request TaskScheduler::make_request(TaskRef task) const {
  return {task, get_memory_bytes(task) + options_.buffers.total_bytes()};
}

bool TaskScheduler::try_start_execution(TaskRef task, TaskPlacer::Slot slot) {
  TaskPlacer::Request request = make_request(task);
  for (const Execution& execution : executions_.list_executions(task))
    request.avoided_nodes.push_back(execution.node);
  if (const auto state = task_states_.find(task);
      state != task_states_.end() && state->second.unconfirmed_failure) {
    const NodeIndex failed_node = state->second.unconfirmed_failure->node;
    if (can_run_elsewhere(task, failed_node)) request.avoided_nodes.push_back(failed_node);
  }
  request.avoids_slow_nodes = should_avoid_slow_nodes();
  const std::optional<NodeIndex> node = placer_->find_node(request, slot);
  if (node) start_execution(task, *node);
  return node.has_value();
}

// `tasks` are in descending order of their memory, so each fits where an earlier one has ended.
void TaskScheduler::start_group(std::span<const TaskRef> tasks, NodeIndex node, RelayMembers relay_members) {
  NodeCommand command;
  RunTaskCommand& first = *command.mutable_run_task();
  first = create_execution(tasks.front(), node, std::nullopt, /*is_queued=*/false);
  *first.mutable_relay_members() = std::move(relay_members);
  std::vector<uint64_t> ids = {first.execution_id()};
  uint32_t concurrency = 1;
  for (const TaskRef task : tasks.subspan(1)) {
    const bool is_queued =
        concurrency < ids.size() || !placer_->find_node(make_request(task), TaskPlacer::Slot::kSharedAtHome);
    concurrency += is_queued ? 0 : 1;
    RunTaskCommand& grouped = *first.add_grouped_tasks() =
        create_execution(task, node, ids.front(), is_queued);
    ids.push_back(grouped.execution_id());
    first.set_group_concurrency(concurrency);
  }
  send_command(node, std::move(command), kLongCommandTimeoutSeconds,
               std::bind_front(&TaskScheduler::handle_group_reply, this, std::move(ids)));
}

RunTaskCommand TaskScheduler::create_execution(TaskRef task, NodeIndex node, std::optional<uint64_t> group_id,
                                               bool is_queued) {
  const uint64_t common_part_id = graph_.get_common_part_hash(task.stage_index) ^ scheduler_id_;
  RunTaskCommand run =
      graph_.make_command(task, context_.membership,
                          std::exchange(nodes_[node].common_part_id, common_part_id) == common_part_id);
  run.set_common_part_id(common_part_id);
  run.set_prefetch_scope(scheduler_id_);
  run.set_job_id(options_.job_id);
  run.set_run_id(options_.run_id);
  run.set_execution_id(context_.allocate_execution_id());
  for (BlobRef& blob : *run.mutable_input_blobs()) context_.catalog.refresh_replicas(blob);
  if (!is_grouped(graph_.get_stages()[task.stage_index].plan))
    *run.mutable_placement() = placer_->place_blobs(task, node);
  for (const uint32_t index : placer_->list_colocated_tasks(task, node)) run.add_colocated_tasks(index);
  run.set_expects_restarts(expects_restarts());
  // The node is smaller than the run's plan assumes only if no larger one may run the task.
  const auto state = task_states_.find(task);
  const bool may_exceed_work_memory = state != task_states_.end() && state->second.input_memory_bytes > 0;
  const uint64_t work_memory_bytes =
      placer_->get_work_memory_bytes(node) + (may_exceed_work_memory ? kSoleTaskExtraBytes : 0);
  run.set_memory_bytes(
      work_memory_bytes > options_.buffers.total_bytes()
          ? std::min(get_memory_bytes(task), work_memory_bytes - options_.buffers.total_bytes())
          : get_memory_bytes(task));
  *run.mutable_buffers() = options_.buffers;

  const uint64_t id = run.execution_id();
  record_progress(task);
  nodes_[node].has_tasks = true;
  executions_.add_execution({id, task, node, nodes_[node].session,
                             run.memory_bytes() + options_.buffers.total_bytes(), context_.get_time_seconds(),
                             group_id.value_or(id), is_queued,
                             placer_->is_bound_to_home(task) && placer_->find_home(task) == node});
  if (task.stage_index + 1 < graph_.get_stages().size()) {
    stage_meter_.reset();
    prefetch_planner_.reset();
  }
  return run;
}

void TaskScheduler::handle_group_reply(const std::vector<uint64_t>& execution_ids, std::optional<Error> error,
                                       CommandReply reply) {
  auto grouped_replies = std::move(*reply.mutable_grouped_replies());
  bool was_unavailable = error && error->get_code() == ErrorCode::kUnavailable;
  handle_reply(execution_ids.front(), std::move(error), std::move(reply));
  for (int index = 0; index + size_t{1} < execution_ids.size(); ++index) {
    const uint64_t id = execution_ids[index + 1];
    CommandReply* const grouped = index < grouped_replies.size() ? &grouped_replies[index] : nullptr;
    const auto code = grouped != nullptr ? static_cast<ErrorCode>(grouped->error_code()) : ErrorCode{};
    // A failure of the whole command or of the node counts once. The other tasks return to the queue.
    if (grouped == nullptr || (code == ErrorCode::kUnavailable && std::exchange(was_unavailable, true))) {
      executions_.extract_execution(id);
      queue_version_.reset();
      continue;
    }
    std::optional<Error> grouped_error;
    if (grouped->error_code() != 0) grouped_error = Error(code, "{}", grouped->error_message());
    handle_reply(id, std::move(grouped_error), std::move(*grouped));
  }
}

void TaskScheduler::handle_reply(uint64_t execution_id, std::optional<Error> error, CommandReply reply) {
  const std::optional<Execution> execution = executions_.extract_execution(execution_id);
  if (!execution || execution->is_cancelled) return;
  if (reply.lacks_common_part()) {
    nodes_[execution->node].common_part_id = 0;
    return queue_version_.reset();
  }
  if (!error) error = check_blobs(reply.task_outcomes().at(0), context_.copy_count);
  if (!error) return handle_success(*execution, std::move(*reply.mutable_task_outcomes(0)));
  queue_version_.reset();
  // A node evicts a suspended execution if it needs the memory.
  const bool is_evicted = error->get_code() == ErrorCode::kAborted && execution->was_suspended();
  if (is_evicted) return;
  if (execution->is_bound) unbind_node(execution->node);
  handle_failure(*execution, *error, reply);
}

// A run that keeps recomputing the same tasks must show as stalled.
void TaskScheduler::record_progress(TaskRef task) {
  if (graph_.get_task(task).move_version == 0) progress_time_ = context_.get_time_seconds();
}

uint64_t TaskScheduler::get_memory_bytes(TaskRef task) const {
  uint64_t bytes = graph_.get_plan(task).memory_bytes;
  if (bytes == 0) bytes = options_.shape.task_memory_bytes;
  const auto entry = task_states_.find(task);
  if (entry == task_states_.end()) return std::min(bytes, options_.shape.task_memory_bytes_max);
  const TaskState& state = entry->second;
  return std::max(std::min(std::max(bytes, state.memory_bytes), options_.shape.task_memory_bytes_max),
                  state.input_memory_bytes);
}

void TaskScheduler::cancel_execution(const Execution& execution) {
  NodeCommand command;
  command.set_cancel_execution(execution.id);
  context_.send_command(execution.node, std::move(command), kCommandTimeoutSeconds);
  executions_.mark_cancelled(execution.id);
}

void TaskScheduler::discard_chunks(NodeIndex node, std::string_view cause, bool keeps_irreplaceable_chunks) {
  const size_t task_count = graph_.discard_chunks(
      node, [&](TaskRef task) { return !keeps_irreplaceable_chunks || can_run_elsewhere(task, node); });
  if (task_count == 0) return;
  nodes_[node].discard_time = context_.get_time_seconds();
  spdlog::warn("chunks_discarded run={} node={} task_count={} cause={:?}", options_.run_id,
               context_.membership[node].get_address(), task_count, cause);
}

void TaskScheduler::handle_success(const Execution& execution, TaskOutcome outcome) {
  const double now = context_.get_time_seconds();
  const double seconds = now - execution.start_time;
  record_progress(execution.task);
  nodes_[execution.node].finish_time = now;
  has_stage_blobs_ |= !outcome.blobs().empty();
  graph_.record_outcome(execution.task, execution.node, std::move(outcome), execution.start_time);
  if (stage_meter_) stage_meter_->count_task(execution.node, graph_.get_plan(execution.task));
  // A node with more files than the others is not late.
  if (!execution.was_suspended() && execution.task.stage_index != pinned_stage_index_)
    stragglers_.record_duration(execution.task.stage_index, seconds);
  retries_.record_success({execution.node});
  for (const Execution& other : executions_.list_executions(execution.task)) {
    cancel_execution(other);
    if (other.was_suspended() || now - other.start_time < kSlowSecondsMin ||
        seconds > kSlowDurationRatio * (now - other.start_time))
      continue;
    context_.membership.record_warning(
        other.node, fmt::format("it had not finished {} after {:.1f} s, and another node needed {:.1f} s",
                                graph_.describe_task(other.task), now - other.start_time, seconds));
  }
  const auto state = task_states_.find(execution.task);
  if (state == task_states_.end()) return;
  if (const auto failure = std::exchange(state->second.unconfirmed_failure, std::nullopt)) {
    context_.membership.exclude_node(failure->node, kFaultyReaderExclusionSeconds, failure->error.what());
  }
}

void TaskScheduler::handle_failure(const Execution& execution, const Error& error,
                                   const CommandReply& reply) {
  if (reply.missing_memory_bytes_min() > 0) return handle_input_memory_error(execution, error, reply);
  spdlog::warn("task_failed run={} task={:?} node={} error={:?}", options_.run_id,
               graph_.describe_task(execution.task), context_.membership[execution.node].get_address(),
               error.what());
  AttemptFailure failure{.error = error, .node = execution.node, .start_time = execution.start_time};
  if (!reply.unreachable_peers().empty()) {
    failure.node = context_.membership.find_node(reply.unreachable_peers(0)).value_or(execution.node);
    if (execution.start_time <= nodes_[failure.node].discard_time) return;
    discard_chunks(failure.node, error.what());
  } else if (error.get_code() == ErrorCode::kOutOfMemory) {
    const uint64_t memory_bytes = execution.memory_bytes - options_.buffers.total_bytes();
    if (memory_bytes >= options_.shape.task_memory_bytes_max) throw error;
    if (const uint64_t bytes_max = placer_->find_work_memory_bytes_max(execution.task);
        bytes_max > 0 && execution.memory_bytes >= bytes_max)
      throw error;
    task_states_[execution.task].memory_bytes = 2 * memory_bytes;
    return;
  } else if (error.get_code() == ErrorCode::kInvalidInput) {
    return handle_invalid_input(execution.task, failure);
  } else if (graph_.get_stages()[execution.task.stage_index].plan.inputs.empty()) {
    options_.try_check_input(failure);
  }
  retries_.record_failure(failure, {failure.node});
}

// A task never waits for memory while it holds some: it ends, and starts again where its new size is free.
void TaskScheduler::handle_input_memory_error(const Execution& execution, const Error& error,
                                              const CommandReply& reply) {
  const uint64_t bytes = execution.memory_bytes;
  const uint64_t bytes_min = bytes + reply.missing_memory_bytes_min();
  const uint64_t bytes_max = bytes + reply.missing_memory_bytes_max();
  if (const uint64_t available_bytes = placer_->find_work_memory_bytes_max(execution.task);
      available_bytes == 0 || bytes_min <= available_bytes + kSoleTaskExtraBytes) {
    const uint64_t next_bytes = std::min(bytes_max, kInputMemoryGrowthFactor * bytes_min);
    task_states_[execution.task].input_memory_bytes = next_bytes - options_.buffers.total_bytes();
    spdlog::info("task_memory_raised run={} task={:?} bytes={} cause={:?}", options_.run_id,
                 graph_.describe_task(execution.task), next_bytes, error.what());
    return;
  }
  // kOutOfMemory lifts the exclusions of nodes, or waits for them to return.
  const Membership& membership = context_.membership;
  const std::vector<std::string>& required_nodes = graph_.get_plan(execution.task).required_nodes;
  for (NodeIndex node = 0; node < membership.size(); ++node) {
    if (!membership[node].is_usable() && !membership[node].record.is_decommissioned() &&
        get_work_memory_bytes(membership[node].get_info().memory_bytes()) >= bytes_min &&
        (required_nodes.empty() || std::ranges::count(required_nodes, membership[node].get_address()) > 0))
      throw Error(ErrorCode::kOutOfMemory, "{}", error.what());
  }
  const Error refusal(ErrorCode::kInvalidInput,
                      "{}, or give the nodes more: --node-memory {}MiB is enough for this file", error.what(),
                      find_node_memory_bytes(bytes_max * kInputMemoryAdviceFactor) / kMebibyte);
  if (!options_.try_check_input({refusal, execution.node})) throw Error(refusal);
}

void TaskScheduler::handle_invalid_input(TaskRef task, const AttemptFailure& failure) {
  const bool is_confirmed = std::exchange(task_states_[task].unconfirmed_failure, failure).has_value();
  if (!is_confirmed && can_run_elsewhere(task, failure.node)) return;
  if (!options_.try_check_input(failure)) throw Error(failure.error);
}

// The other nodes may hang, or be too small for a task.
bool TaskScheduler::should_avoid_slow_nodes() const {
  return context_.get_time_seconds() < progress_time_ + kSlowNodeDelaySeconds;
}

bool TaskScheduler::expects_restarts() const {
  return restart_times_.size() >= kFrequentRestartCount &&
         context_.get_time_seconds() <
             restart_times_[restart_times_.size() - kFrequentRestartCount] + kFrequentRestartSeconds;
}

bool TaskScheduler::can_run_elsewhere(TaskRef task, NodeIndex node) {
  const uint64_t bytes_min = std::min(get_memory_bytes(task) + options_.buffers.total_bytes(),
                                      placer_->find_work_memory_bytes_max(task));
  return std::ranges::any_of(placer_->list_eligible_nodes(task), [&](NodeIndex other) {
    return other != node && placer_->get_work_memory_bytes(other) >= bytes_min;
  });
}

void TaskScheduler::end_run() {
  NodeCommand command;
  command.set_release_chunks(options_.run_id);
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    if (nodes_[node].has_tasks && context_.membership[node].is_up)
      context_.send_command(node, command, kCommandTimeoutSeconds);
  }
}

double TaskScheduler::get_progress() const {
  double running_task_count = 0;
  for (const auto& [node, progress] : context_.progress_by_attempt.at(options_.run_id)) {
    running_task_count += std::min<double>(progress, executions_.get_load(node).execution_count);
  }
  return graph_.get_progress(running_task_count);
}

std::optional<std::string> TaskScheduler::describe_wait() const {
  for (const auto& [id, execution] : executions_.get_executions()) {
    if (execution.is_cancelled || execution.is_suspended) continue;
    return fmt::format("{} on node {}; check its disks and mounts", graph_.describe_task(execution.task),
                       context_.membership[execution.node].get_address());
  }
  for (const TaskGraph::Stage& stage : graph_.get_stages()) {
    if (stage.finished_count < stage.tasks.size())
      return fmt::format("a node that can start a task of {}", stage.plan.program);
  }
  return std::nullopt;
}

}  // namespace roundtrip
