#include "cluster/coordinator/coordinator.h"

#include <spdlog/spdlog.h>

#include "cluster/cluster_client.h"
#include "cluster/coordinator/job_report.h"
#include "cluster/coordinator/partition_assigner.h"
#include "cluster/job_spec.h"

namespace roundtrip {
namespace {

// A new coordinator waits this many heartbeat intervals for the known nodes before it plans without some.
constexpr double kWarmUpIntervals = 4;
constexpr double kDownNodePingSeconds = 1;
constexpr size_t kWaitingRequestCountMax = 10000;

}  // namespace

Coordinator::Coordinator(CoordinatorEnvironment& environment, CoordinatorTerm term, unsigned copy_count,
                         std::span<const KeyValue> node_entries, std::span<const KeyValue> job_entries)
    : context_(environment, std::move(term), copy_count) {
  for (const KeyValue& entry : node_entries) {
    NodeRecord record;
    if (!record.ParseFromString(entry.value)) {
      throw Error(ErrorCode::kCorrupt, "the metadata at {} is malformed", entry.key);
    }
    context_.membership[context_.membership.find_or_add_node(record.info().address())].record = record;
  }
  context_.jobs.load_jobs(job_entries);
  warm_up_end_time_ =
      context_.get_time_seconds() + kWarmUpIntervals * context_.membership.get_heartbeat_interval_seconds();
}

void Coordinator::check_node_term(const Heartbeat& heartbeat) {
  const CoordinatorTerm& term = heartbeat.highest_term();
  const std::string& address = heartbeat.info().address();
  if (term.epoch() != 0 && term.cluster_id() != context_.term.cluster_id()) {
    throw Error(ErrorCode::kConflict, "node {} belongs to cluster {:016x}, not to {:016x}", address,
                term.cluster_id(), context_.term.cluster_id());
  }
  if (term.epoch() <= context_.term.epoch()) return;
  const Error error(ErrorCode::kConflict, "node {} has seen epoch {}, but the metadata store is at epoch {}",
                    address, term.epoch(), context_.term.epoch());
  // Usually this coordinator has been replaced, and the confirmation ends its epoch.
  if (!halt_error_) {
    context_.environment.confirm_writes(
        [error] { spdlog::critical("metadata_rolled_back error=\"{}\"", error.what()); });
  }
  halt_error_ = error;
  throw error;
}

HeartbeatReply Coordinator::handle_heartbeat(const Heartbeat& heartbeat) {
  check_node_term(heartbeat);
  Membership& membership = context_.membership;
  HeartbeatReply reply;
  *reply.mutable_term() = context_.term;
  reply.set_interval_seconds(membership.get_heartbeat_interval_seconds());

  const NodeIndex node = membership.find_or_add_node(heartbeat.info().address());
  Member& member = membership[node];
  const InventoryUpdate& inventory = heartbeat.inventory();
  const bool is_new_process = member.get_info().incarnation() != heartbeat.info().incarnation();
  const bool is_in_order = is_new_process ? inventory.is_full()
                           : inventory.is_full()
                               ? inventory.sequence() > member.inventory_sequence
                               : member.session > 0 && inventory.sequence() == member.inventory_sequence + 1;
  if (!is_in_order) {
    reply.set_needs_full_inventory(true);
    return reply;
  }
  member.inventory_sequence = inventory.sequence();
  member.serving = heartbeat.serving();
  member.jobs_of_dropped_copies.assign(heartbeat.jobs_of_dropped_copies().begin(),
                                       heartbeat.jobs_of_dropped_copies().end());
  membership.record_heartbeat(node, heartbeat.info());
  if (is_new_process) store_node_record(node);
  context_.catalog.apply_inventory(node, inventory);
  context_.record_load(node, heartbeat.load());

  for (const auto& [attempt_id, progress] : heartbeat.progress_by_attempt()) {
    const auto attempt = context_.progress_by_attempt.find(attempt_id);
    if (attempt == context_.progress_by_attempt.end()) {
      reply.add_ended_attempts(attempt_id);
    } else {
      attempt->second[node] = progress;
    }
  }
  const Job* job = context_.running_job;
  const std::string& graph_id = heartbeat.serving().graph_id();
  reply.set_releases_partitions(is_warm_ && !graph_id.empty() &&
                                (job == nullptr || get_graph_id(*job) != graph_id));
  reply.set_job_list_version(context_.job_list_version);
  // During the warm-up, nodes that have not reported yet are not known to be down.
  reply.set_membership_version(is_warm_ ? membership.get_version() : heartbeat.membership_version());
  if (reply.membership_version() != heartbeat.membership_version()) {
    for (std::string& address : membership.list_down_addresses()) reply.add_down_nodes(std::move(address));
  }
  return reply;
}

void Coordinator::store_node_record(NodeIndex node) {
  const Member& member = context_.membership[node];
  context_.environment.queue_transaction(
      Transaction().put_value(std::string(kNodeKeyPrefix) + member.get_address(),
                              member.record.SerializeAsString()),
      "node_record");
}

bool Coordinator::is_warm() {
  const Membership& membership = context_.membership;
  is_warm_ = is_warm_ || (membership.size() > 0 && membership.are_all_nodes_usable()) ||
             context_.get_time_seconds() >= warm_up_end_time_;
  return is_warm_;
}

// A node may still follow an earlier coordinator that is cut off from the metadata store. Any command tells
// it of this epoch.
void Coordinator::ping_down_nodes() {
  const double now = context_.get_time_seconds();
  if (now < ping_time_) return;
  ping_time_ = now + kDownNodePingSeconds;
  NodeCommand command;
  command.mutable_ping();
  for (NodeIndex node = 0; node < context_.membership.size(); ++node) {
    const Member& member = context_.membership[node];
    if (member.is_up || member.record.is_decommissioned() || !pinged_nodes_.insert(node).second) continue;
    *command.mutable_term() = context_.term;
    // The outcome says nothing about a process that has come up meanwhile, so it bypasses the membership.
    context_.environment.send_command(member.get_address(), command, kCommandTimeoutSeconds,
                                      [this, node](auto&&...) { pinged_nodes_.erase(node); });
  }
}

void Coordinator::advance_state() {
  const double now = context_.get_time_seconds();
  const bool is_tick = now >= tick_time_;
  if (is_tick) {
    tick_time_ = now + kCoordinatorTickSeconds;
    context_.membership.check_timeouts();
    ping_down_nodes();
  }
  if (!is_warm()) return;
  for (WaitingRequest& waiting : std::exchange(new_requests_, {})) execute_request(std::move(waiting));
  if (!halt_error_) {
    runner_.advance_jobs();
    repairer_.repair_blobs();
    collector_.collect_garbage();
    manifests_.update_manifests();
    names_.release_names();
  }
  std::erase_if(waiting_requests_, [this](const WaitingRequest& waiting) {
    if (!should_answer(waiting)) return false;
    answer_request(waiting, std::nullopt);
    return true;
  });
}

void Coordinator::handle_request(ClientRequest request, ClientCallback on_reply) {
  if (new_requests_.size() + waiting_requests_.size() >= kWaitingRequestCountMax) {
    return on_reply(
        Error(ErrorCode::kUnavailable, "the coordinator has {} requests waiting", kWaitingRequestCountMax),
        {});
  }
  const double deadline = context_.get_time_seconds() + request.wait_seconds();
  new_requests_.push_back({std::move(request), std::move(on_reply), deadline});
}

void Coordinator::execute_request(WaitingRequest waiting) {
  try {
    if (halt_error_) throw Error(ErrorCode::kUnavailable, "{}", halt_error_->what());
    if (waiting.request.action() == ACTION_SUBMIT &&
        context_.jobs.is_name_reserved(waiting.request.spec().name())) {
      return new_requests_.push_back(std::move(waiting));
    }
    apply_action(waiting.request);
  } catch (const Error& error) {
    return answer_request(waiting, error);
  }
  waiting_requests_.push_back(std::move(waiting));
}

bool Coordinator::should_answer(const WaitingRequest& waiting) {
  const Job* job = context_.jobs.find_job_by_id(waiting.request.job_id());
  // After the answer to a deletion, no node resolves the name to the deleted job.
  if (waiting.request.action() == ACTION_DELETE) return job == nullptr || job->record.reserved_name().empty();
  if (context_.get_time_seconds() >= waiting.deadline) return true;
  return job == nullptr || job->record.is_deleted() || is_terminal_state(job->record.state());
}

// Also binds the request to the ID of its job, so that the answer cannot describe a later job of that name.
void Coordinator::apply_action(ClientRequest& request) {
  switch (request.action()) {
    case ACTION_LIST_JOBS:
    case ACTION_GET_CLUSTER:
      return;
    case ACTION_DECOMMISSION:
      return decommission_node(request.node());
    case ACTION_SUBMIT:
      return request.set_job_id(submit_job(request.spec()).get_id());
    case ACTION_DELETE:
      // A repeated request finds the job deleted.
      if (Job* job = context_.jobs.find_job_by_id(request.job_id());
          job != nullptr && !job->record.is_deleted()) {
        runner_.stop_job(*job);
        context_.jobs.delete_job(*job);
      }
      return;
    default:
      break;
  }
  Job& job = get_job(request);
  request.set_job_id(job.get_id());
  if (request.action() == ACTION_RESUME) resume_job(job);
  if (request.action() == ACTION_CANCEL && !is_terminal_state(job.record.state())) {
    runner_.stop_job(job);
    context_.jobs.change_state(job, JOB_CANCELLED);
  }
}

ClientReply Coordinator::make_reply(const ClientRequest& request) {
  ClientReply reply;
  switch (request.action()) {
    case ACTION_LIST_JOBS:
      for (const Job* job : context_.jobs.list_jobs())
        *reply.mutable_jobs()->add_jobs() = make_job_summary(context_, *job);
      break;
    case ACTION_GET_CLUSTER:
      *reply.mutable_cluster() = make_cluster_status();
      break;
    case ACTION_DECOMMISSION:
      *reply.mutable_node() = make_node_status(*context_.membership.find_node(request.node()));
      break;
    case ACTION_DELETE:
      break;
    case ACTION_RESOLVE_NAME:
      reply.mutable_status()->set_job_id(get_job(request).get_id());
      break;
    case ACTION_GET_RESULTS:
      *reply.mutable_results() = make_result_snapshot(context_, get_job(request));
      break;
    case ACTION_GET_RANGES:
      *reply.mutable_results() = make_range_page(context_, get_job(request), request);
      break;
    case ACTION_GET_COMPONENTS:
      *reply.mutable_results() = make_component_snapshot(context_, get_job(request));
      break;
    default:
      *reply.mutable_status() = make_job_status(context_, get_job(request));
  }
  return reply;
}

void Coordinator::answer_request(const WaitingRequest& waiting, std::optional<Error> error) {
  ClientReply reply;
  try {
    if (!error) reply = make_reply(waiting.request);
  } catch (const Error& thrown) {
    error = thrown;
  }
  context_.environment.confirm_writes(
      [on_reply = waiting.on_reply, error, reply = std::move(reply)]() mutable {
        on_reply(std::move(error), std::move(reply));
      });
}

Job& Coordinator::get_job(const ClientRequest& request) {
  Job* job = request.job_id().empty() ? context_.jobs.find_job_by_name(request.job_name())
                                      : context_.jobs.find_job_by_id(request.job_id());
  if (job != nullptr && !job->record.is_deleted()) return *job;
  if (request.job_name() == kLatestJobName) throw Error(ErrorCode::kNotFound, "no job is complete");
  throw Error(ErrorCode::kNotFound, "there is no job named '{}'", request.job_name());
}

Job& Coordinator::submit_job(const JobSpec& spec) {
  validate_job_spec(spec);
  Job* job = context_.jobs.find_job_by_name(spec.name());
  if (job == nullptr) return context_.jobs.create_job(spec);
  // Without map fields, equal messages have equal encodings.
  if (job->get_spec().SerializeAsString() != spec.SerializeAsString()) {
    throw Error(ErrorCode::kConflict, "job '{}' exists with a different specification", spec.name());
  }
  return *job;
}

void Coordinator::resume_job(Job& job) {
  if (job.stall && job.stall->code == ErrorCode::kDiskFull) job.record.set_ignores_disk_projection(true);
  const JobState state = job.record.state();
  if (state != JOB_FAILED && state != JOB_CANCELLED) return;
  // The input may have been corrected.
  if (job.record.phase() == PHASE_INGEST) context_.jobs.discard_input(job);
  context_.jobs.change_state(job, JOB_QUEUED);
}

void Coordinator::decommission_node(const std::string& address) {
  Membership& membership = context_.membership;
  const std::optional<NodeIndex> node = membership.find_node(address);
  if (!node) throw Error(ErrorCode::kNotFound, "there is no node {}", address);
  const Member& member = membership[*node];
  if (member.record.is_decommissioned()) return;
  if (member.get_info().is_metadata_member()) {
    throw Error(ErrorCode::kConflict, "node {} is a seed; replace its machine and keep its address instead",
                address);
  }
  const size_t remaining_count = membership.list_usable_nodes().size() - member.is_usable();
  if (remaining_count < context_.copy_count) {
    throw Error(ErrorCode::kConflict, "{} usable nodes would remain, but each blob needs {} copies",
                remaining_count, context_.copy_count);
  }
  membership.decommission_node(*node);
  repairer_.start_draining();
  store_node_record(*node);
}

NodeStatus Coordinator::make_node_status(NodeIndex node) const {
  const Member& member = context_.membership[node];
  NodeStatus status;
  *status.mutable_info() = member.get_info();
  *status.mutable_load() = member.load;
  if (member.record.is_decommissioned()) {
    status.set_state(repairer_.is_drained(node) ? NODE_DECOMMISSIONED : NODE_DECOMMISSIONING);
  } else {
    status.set_state(member.is_up ? NODE_UP : NODE_DOWN);
  }
  return status;
}

ClusterStatus Coordinator::make_cluster_status() const {
  ClusterStatus status;
  for (NodeIndex node = 0; node < context_.membership.size(); ++node)
    *status.add_nodes() = make_node_status(node);
  std::sort(status.mutable_nodes()->begin(), status.mutable_nodes()->end(),
            [](const NodeStatus& left, const NodeStatus& right) {
              return left.info().address() < right.info().address();
            });
  status.set_coordinator(context_.term.node());
  status.set_epoch(context_.term.epoch());
  status.set_under_replicated_blob_count(repairer_.get_under_replicated_count());
  status.set_unreachable_blob_count(repairer_.get_unreachable_count());
  return status;
}

}  // namespace roundtrip
