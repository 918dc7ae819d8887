#include "cluster/coordinator/phases/attempt.h"

#include "cluster/memory_plan.h"

namespace roundtrip {
namespace {

// One worker's failure aborts the others, whose reports may arrive first. The cause is awaited this long.
constexpr double kCauseTimeoutSeconds = 0.5;
// Interrupted workers get this long to store their segments.
constexpr double kPartialResultTimeoutSeconds = 2;

std::vector<const BlobRef*> list_result_blobs(const WorkerResult& result) {
  if (result.has_search()) return {&result.search().segment()};
  std::vector<const BlobRef*> blobs;
  for (const auto& [index, shard] : result.scc().shards()) {
    blobs.insert(blobs.end(), {&shard.component_table(), &shard.component_ids()});
  }
  return blobs;
}

std::optional<Error> check_results(const CommandReply& reply, size_t worker_count, unsigned copy_count) {
  if (static_cast<size_t>(reply.results_size()) != worker_count) {
    return Error(ErrorCode::kInternal, "{} workers returned {} results", worker_count, reply.results_size());
  }
  for (const WorkerResult& result : reply.results()) {
    for (const BlobRef* blob : list_result_blobs(result)) {
      if (std::optional<Error> error = find_missing_copies(*blob, copy_count)) return error;
    }
  }
  return std::nullopt;
}

bool is_consequence(const AttemptFailure& failure) {
  return !failure.is_node_lost && failure.error.get_code() == ErrorCode::kAborted;
}

}  // namespace

Attempt::Attempt(CoordinatorContext& context, AttemptPlan plan, std::function<void()> on_reply)
    : context_(context),
      id_(context.open_attempt()),
      worker_nodes_(std::move(plan.worker_nodes)),
      keeps_partial_results_(worker_nodes_.size() > 1 &&
                             plan.requests[0].search().task().phase() == SEARCH_PHASE_CROSSING),
      start_time_(context.get_time_seconds()),
      start_membership_version_(context.membership.get_version()),
      on_reply_(std::move(on_reply)),
      checked_membership_version_(start_membership_version_),
      results_(worker_nodes_.size()) {
  RunWorkersCommand common;
  common.set_job_id(plan.job_id);
  common.set_attempt_id(id_);
  common.set_graph_id(plan.graph_id);
  common.set_worker_share_bytes(plan.worker_share_bytes);
  for (uint32_t worker = 0; worker < worker_nodes_.size(); ++worker) {
    const Member& member = context.membership[worker_nodes_[worker]];
    common.add_worker_addresses(member.get_address());
    Host& host = running_hosts_[worker_nodes_[worker]];
    host.session = member.session;
    host.worker_indexes.push_back(worker);
  }
  for (const auto& [node, host] : running_hosts_) {
    NodeCommand command;
    RunWorkersCommand& run = *command.mutable_run_workers() = common;
    for (const uint32_t worker : host.worker_indexes) {
      plan.requests[worker].set_worker_index(worker);
      *run.add_workers() = std::move(plan.requests[worker]);
    }
    *run.mutable_placement() = plan.place_copies(node);
    send_command(node, std::move(command));
  }
}

void Attempt::send_command(NodeIndex node, NodeCommand command) {
  context_.send_command(node, std::move(command), kLongCommandTimeoutSeconds,
                        guard_.wrap_callback([this, node](std::optional<Error> error, CommandReply reply) {
                          handle_reply(node, std::move(error), std::move(reply));
                          if (!release_time_ && syncing_host_count_ == running_hosts_.size())
                            release_time_ = context_.get_time_seconds();
                          if (on_reply_) on_reply_();
                        }));
}

void AttemptPlan::assign_workers(const Membership& membership, std::vector<NodeIndex> nodes) {
  std::map<NodeIndex, uint64_t> worker_counts;
  for (const NodeIndex node : nodes) ++worker_counts[node];
  worker_share_bytes = UINT64_MAX;
  for (const auto& [node, count] : worker_counts) {
    const uint64_t work_memory_bytes = get_work_memory_bytes(membership[node].get_info().memory_bytes());
    worker_share_bytes = std::min(worker_share_bytes, work_memory_bytes / count);
  }
  requests.resize(nodes.size());
  worker_nodes = std::move(nodes);
}

Attempt::~Attempt() {
  cancel_workers();
  context_.close_attempt(id_);
}

bool Attempt::poll_completion() {
  const Membership& membership = context_.membership;
  if (std::exchange(checked_membership_version_, membership.get_version()) != membership.get_version()) {
    for (const auto& [node, host] : running_hosts_) {
      if (is_host_up(node, host)) continue;
      record_failure(
          {Error(ErrorCode::kUnavailable, "node {} is down", membership[node].get_address()), node, true});
    }
  }
  if (!has_ended()) return false;
  if (!failure_ || keeps_partial_results_) discard_departed_results();
  return true;
}

void Attempt::discard_departed_results() {
  for (WorkerResult& result : results_) {
    for (const BlobRef* blob : list_result_blobs(result)) {
      const std::optional<NodeIndex> holder = context_.find_departed_holder(*blob, start_time_);
      if (!holder) continue;
      if (!failure_) record_failure({*context_.find_departed_copies(*blob, start_time_), *holder, true});
      result.Clear();
      break;
    }
  }
}

bool Attempt::has_ended() const {
  if (running_hosts_.empty()) return true;
  if (failure_ && keeps_partial_results_ &&
      context_.get_time_seconds() < failure_time_ + kPartialResultTimeoutSeconds &&
      std::ranges::any_of(running_hosts_, [this](const auto& entry) {
        return entry.second.is_awaited && is_host_up(entry.first, entry.second);
      }))
    return false;
  return failure_ &&
         (!is_consequence(*failure_) || context_.get_time_seconds() > failure_time_ + kCauseTimeoutSeconds);
}

void Attempt::interrupt_workers(NodeIndex node) {
  const auto host = running_hosts_.find(node);
  if (host == running_hosts_.end() || !std::exchange(host->second.is_awaited, false)) return;
  record_failure({.error = Error(ErrorCode::kUnavailable, "node {} holds up the other workers",
                                 context_.membership[node].get_address()),
                  .node = node,
                  .is_interruption = true});
}

double Attempt::get_progress() const {
  double sum = 0;
  for (const auto& [node, progress] : context_.progress_by_attempt.at(id_)) sum += progress;
  return sum / static_cast<double>(worker_nodes_.size());
}

void Attempt::handle_reply(NodeIndex node, std::optional<Error> error, CommandReply reply) {
  if (!error && reply.is_syncing()) {
    syncing_host_count_ += !std::exchange(running_hosts_.at(node).is_syncing, true);
    NodeCommand command;
    command.set_await_segments(id_);
    return send_command(node, std::move(command));
  }
  const Host host = std::move(running_hosts_.extract(node).mapped());
  syncing_host_count_ -= host.is_syncing;
  if (!error) error = check_results(reply, host.worker_indexes.size(), context_.copy_count);
  if (error) return record_failure({*error, node, !is_host_up(node, host)});
  for (int index = 0; index < reply.results_size(); ++index) {
    results_[host.worker_indexes[index]] = std::move(*reply.mutable_results(index));
  }
}

void Attempt::record_failure(AttemptFailure failure) {
  failure.has_same_nodes = context_.membership.get_version() == start_membership_version_;
  failure.start_time = start_time_;
  if (!failure_) {
    failure_time_ = context_.get_time_seconds();
    cancel_workers(/*only_interrupts=*/keeps_partial_results_);
  }
  if (!failure_ || (is_consequence(*failure_) && !is_consequence(failure))) failure_ = std::move(failure);
}

bool Attempt::is_host_up(NodeIndex node, const Host& host) const {
  const Member& member = context_.membership[node];
  return member.is_up && member.session == host.session;
}

void Attempt::cancel_workers(bool only_interrupts) {
  if (std::exchange(is_cancelled_, !only_interrupts)) return;
  NodeCommand command;
  command.set_cancel_attempt(id_);
  command.set_only_interrupts(only_interrupts);
  // A node that misses this learns it from the reply to its next heartbeat.
  for (const auto& [node, host] : running_hosts_) {
    if (context_.membership[node].is_up) context_.send_command(node, command, kCommandTimeoutSeconds);
  }
}

}  // namespace roundtrip
