#include "cluster/coordinator/client_request_handler.h"

#include <algorithm>

#include "cluster/coordinator/job_report.h"
#include "cluster/coordinator/restore/restore_guard.h"
#include "cluster/coordinator/runner/result_recovery.h"
#include "cluster/excluded_accounts.h"
#include "cluster/job_spec.h"
#include "cluster/job_status.h"
#include "metadata/term_succession.h"

namespace roundtrip {
namespace {

constexpr size_t kWaitingRequestCountMax = 10000;
// ClusterClient waits at most this long for a call, beyond the request's `wait_seconds`.
constexpr double kClientTimeoutSecondsMax = 40;

std::string get_node_version(const Member& member) {
  return fmt::format("{:016x}", member.get_info().incarnation());
}

}  // namespace

void ClientRequestHandler::queue_request(ClientRequest request, ClientCallback on_reply) {
  if (new_requests_.size() + waiting_requests_.size() >= kWaitingRequestCountMax) {
    return on_reply(
        Error(ErrorCode::kUnavailable, "the coordinator has {} requests waiting", kWaitingRequestCountMax),
        {});
  }
  const double now = context_.get_time_seconds();
  const double deadline = now + request.wait_seconds();
  new_requests_.push_back({std::move(request), std::move(on_reply), deadline,
                           std::max(deadline, now) + kClientTimeoutSecondsMax});
}

void ClientRequestHandler::check_expiry(const WaitingRequest& waiting) const {
  if (context_.get_time_seconds() < waiting.expiry_time) return;
  throw Error(ErrorCode::kUnavailable, "the coordinator has deferred the request for over {} s",
              kClientTimeoutSecondsMax);
}

void ClientRequestHandler::execute_new_requests(const std::optional<Error>& halt_error) {
  for (WaitingRequest& waiting : std::exchange(new_requests_, {})) {
    if (halt_error) {
      answer_request(waiting, Error(ErrorCode::kUnavailable, "{}", halt_error->what()));
    } else {
      execute_request(std::move(waiting));
    }
  }
  if (!halt_error) probe_.send_pings();
}

void ClientRequestHandler::answer_due_requests() {
  std::erase_if(waiting_requests_, [this](const WaitingRequest& waiting) {
    try {
      if (needs_unloaded_job(waiting.request)) {
        check_expiry(waiting);
        return false;
      }
      if (waiting.input_check && !waiting.input_check->poll_completion()) {
        const std::optional<ClientReply> reply =
            waiting.input_check->find_inconclusive_reply(waiting.request);
        if (reply) waiting.on_reply(std::nullopt, *reply);
        return reply.has_value();
      }
    } catch (const Error& error) {
      answer_request(waiting, error);
      return true;
    }
    if (!is_answer_due(waiting)) return false;
    answer_request(waiting, std::nullopt);
    return true;
  });
}

bool ClientRequestHandler::needs_unloaded_job(const ClientRequest& request) {
  const ClientAction action = request.action();
  const bool needs_checkpoint = action == ACTION_SUBMIT || action == ACTION_GET_RESULTS ||
                                action == ACTION_GET_COMPONENTS || action == ACTION_GET_INPUT_FILES;
  if (!needs_checkpoint && action != ACTION_GET_RANGES) return false;
  Job* job =
      action == ACTION_SUBMIT ? context_.jobs.find_job_by_name(request.spec().name()) : &get_job(request);
  if (job == nullptr || loader_.request_job(*job)) return false;
  // A submission checks every segment of a complete job.
  return !needs_checkpoint || job->has_only_record() ||
         (action == ACTION_SUBMIT && job->record.state() == JOB_COMPLETE);
}

bool ClientRequestHandler::must_defer(const ClientRequest& request) {
  if (request.action() == ACTION_GET_CLUSTER) return false;
  if (restore_guard_.must_defer_requests()) return true;
  restore_guard_.check_request(request);
  return (witnesses_.is_current() && importer_.is_import_pending()) || needs_unloaded_job(request) ||
         (request.action() == ACTION_SUBMIT && context_.jobs.is_name_reserved(request.spec().name()));
}

void ClientRequestHandler::execute_request(WaitingRequest waiting) {
  try {
    if (must_defer(waiting.request)) {
      check_expiry(waiting);
      return new_requests_.push_back(std::move(waiting));
    }
    apply_action(waiting.request);
    if (waiting.request.action() == ACTION_GET_CLUSTER || waiting.request.action() == ACTION_DECOMMISSION) {
      waiting.probe_round = probe_.start_round();
      waiting.deadline = context_.get_time_seconds() + probe_.get_round_timeout_seconds();
    }
    if (waiting.request.action() == ACTION_SUBMIT) {
      waiting.input_check = ResubmissionCheck::try_start(context_, get_job(waiting.request));
    }
  } catch (const Error& error) {
    return answer_request(waiting, error);
  }
  waiting_requests_.push_back(std::move(waiting));
}

bool ClientRequestHandler::is_answer_due(const WaitingRequest& waiting) {
  const Job* job = context_.jobs.find_job_by_id(waiting.request.job_id());
  // After the answer to a deletion, no node resolves the name to the deleted job.
  if (waiting.request.action() == ACTION_DELETE) return job == nullptr || job->record.reserved_name().empty();
  if (waiting.request.waits_for_input_check() || context_.get_time_seconds() >= waiting.deadline) return true;
  if (waiting.probe_round != 0) return !probe_.has_unconfirmed_node(waiting.probe_round);
  return job == nullptr || job->record.is_deleted() || is_terminal_state(job->record.state());
}

// Also binds the request to the ID of its job, so that the answer cannot describe a later job of that name.
void ClientRequestHandler::apply_action(ClientRequest& request) {
  switch (request.action()) {
    case ACTION_LIST_JOBS:
    case ACTION_GET_CLUSTER:
    case ACTION_GET_JOB_VERSION:
    case ACTION_GET_NODE_VERSION:
      return;
    case ACTION_DECOMMISSION:
      return decommission_node(request.node(), request.expected_version());
    case ACTION_SUBMIT:
      return request.set_job_id(submit_job(request).get_id());
    case ACTION_CANCEL:
    case ACTION_RESUME:
    case ACTION_DELETE:
      return change_job(request);
    default:
      return request.set_job_id(get_job(request).get_id());
  }
}

ClientReply ClientRequestHandler::make_reply(const ClientRequest& request, uint64_t probe_round) {
  if (request.action() == ACTION_RESOLVE_NAME || request.action() == ACTION_GET_COMPONENTS) {
    if (const std::optional<NodeIndex> node = context_.membership.find_node(request.node()))
      context_.membership[*node].lease_time = context_.get_time_seconds();
  }
  ClientReply reply;
  switch (request.action()) {
    case ACTION_LIST_JOBS:
      return make_job_page(context_, request);
    case ACTION_GET_CLUSTER:
      *reply.mutable_cluster() = make_cluster_status(probe_round);
      break;
    case ACTION_DECOMMISSION:
      *reply.mutable_node() = make_node_status(*context_.membership.find_node(request.node()),
                                               compute_copy_shortage(probe_round), probe_round);
      break;
    case ACTION_DELETE:
      break;
    case ACTION_GET_JOB_VERSION:
      reply.set_version(format_job_version(get_current_version(request)));
      break;
    case ACTION_GET_NODE_VERSION:
      reply.set_version(get_node_version(context_.membership[get_node(request.node())]));
      break;
    case ACTION_RESOLVE_NAME:
      reply.mutable_status()->set_job_id(get_job(request).get_id());
      break;
    case ACTION_GET_RESULTS:
      *reply.mutable_results() = make_result_snapshot(context_, get_job(request));
      break;
    case ACTION_GET_RANGES:
      return make_range_page(context_, get_job(request), request);
    case ACTION_GET_INPUT_FILES:
      return make_input_page(get_job(request), request);
    case ACTION_GET_COMPONENTS:
      *reply.mutable_results() = make_component_snapshot(context_, get_job(request));
      break;
    default:
      *reply.mutable_status() = make_job_status(context_, get_job(request));
  }
  return reply;
}

void ClientRequestHandler::answer_request(const WaitingRequest& waiting, std::optional<Error> error) {
  ClientReply reply;
  try {
    if (!error) reply = make_reply(waiting.request, waiting.probe_round);
  } catch (const Error& thrown) {
    error = thrown;
  }
  const auto send_reply = [&environment = context_.environment, on_reply = waiting.on_reply](
                              std::optional<Error> final_error, ClientReply final_reply) {
    environment.confirm_writes(
        [on_reply, error = std::move(final_error), reply = std::move(final_reply)]() mutable {
          on_reply(std::move(error), std::move(reply));
        });
  };
  if (error || waiting.request.omits_input_paths()) return send_reply(std::move(error), std::move(reply));
  loader_.add_archived_paths(std::move(reply), send_reply);
}

void ClientRequestHandler::check_missing_job(const std::string& name) const {
  const std::optional<MissingJob> job = completions_.find_missing_job(name);
  if (job) throw Error(ErrorCode::kUnavailable, "{}", describe_missing_job(*job));
}

Job& ClientRequestHandler::get_job(const ClientRequest& request) {
  Job* job = request.job_id().empty() ? context_.jobs.find_job_by_name(request.job_name())
                                      : context_.jobs.find_job_by_id(request.job_id());
  // The manifest that restores the job may be on a node that is down.
  if (job != nullptr && job->damage && !context_.membership.list_down_addresses().empty())
    throw Error(ErrorCode::kUnavailable, "{}", job->record.reason());
  if (request.job_id().empty()) check_missing_job(request.job_name());
  if (job != nullptr && !job->record.is_deleted()) return *job;
  if (request.job_name() == kLatestJobName) throw Error(ErrorCode::kNotFound, "no job is complete");
  if (is_latest_name(request.job_name())) {
    throw Error(ErrorCode::kNotFound, "no job of the series '{}' is complete",
                request.job_name().substr(kLatestSeriesPrefix.size()));
  }
  throw Error(ErrorCode::kNotFound, "there is no job named '{}'", request.job_name());
}

JobVersion ClientRequestHandler::get_current_version(const ClientRequest& request) {
  if (!request.job_id().empty()) return get_job_version(context_.jobs.find_job_by_id(request.job_id()));
  const std::string& name = request.has_spec() ? request.spec().name() : request.job_name();
  if (is_latest_name(name)) return get_job_version(&get_job(request));
  if (const std::optional<MissingJob> job = completions_.find_missing_job(name)) return {job->job_id};
  return get_job_version(context_.jobs.find_name_owner(name));
}

JobVersion ClientRequestHandler::get_expected_version(const ClientRequest& request) {
  return request.expected_version().empty() ? get_current_version(request)
                                            : parse_job_version(request.expected_version());
}

Job& ClientRequestHandler::submit_job(const ClientRequest& request) {
  const JobSpec& spec = request.spec();
  validate_job_spec(spec);
  Job* job = context_.jobs.find_job_by_name(spec.name());
  const JobVersion expected_version = get_expected_version(request);
  check_missing_job(spec.name());
  if (job == nullptr) {
    if (expected_version == get_current_version(request)) return context_.jobs.create_job(spec);
    throw Error(ErrorCode::kConflict, "job '{}' was deleted after this request began; submit it again",
                spec.name());
  }
  if (!matches_submitted_spec(job->checkpoint, spec)) {
    throw Error(ErrorCode::kConflict, "job '{}' exists with a different specification", spec.name());
  }
  exclusion_restorer_.restore_destroyed_list(*job, spec.input());
  check_result_is_intact(context_.catalog, *job);
  // A cancellation or deletion may still be in transit, and must not undo this submission.
  if (is_latest_command(*job, expected_version)) context_.jobs.commit_command(*job);
  return *job;
}

// Cancels, resumes or deletes. A repeated request succeeds without a second effect.
void ClientRequestHandler::change_job(ClientRequest& request) {
  const JobVersion version = get_expected_version(request);
  const std::optional<MissingJob> missing_job = completions_.find_missing_job(request.job_name());
  if (missing_job && missing_job->job_id == version.job_id) {
    if (request.action() != ACTION_DELETE) check_missing_job(request.job_name());
    context_.jobs.delete_missing_job(version.job_id, missing_job->name);
    return request.set_job_id(version.job_id);
  }
  Job* job = context_.jobs.find_job_by_id(version.job_id);
  const bool is_deleted = job != nullptr && job->record.is_deleted();
  if (job == nullptr || (is_deleted && version == get_job_version(job) && request.job_id().empty())) {
    throw Error(ErrorCode::kNotFound, "there is no job named '{}'", request.job_name());
  }
  const std::string& name = is_deleted ? job->record.deleted_name() : job->get_spec().name();
  if (request.job_id().empty() && request.job_name() != name && !is_latest_name(request.job_name())) {
    throw Error(ErrorCode::kConflict, "version {} belongs to job '{}', not to '{}'",
                request.expected_version(), name, request.job_name());
  }
  request.set_job_id(job->get_id());
  if (is_deleted) return;
  if (request.action() == ACTION_RESUME) return resume_job(*job, version);
  const bool is_latest = is_latest_command(*job, version);
  const bool has_ended = is_terminal_state(job->record.state());
  if (!is_latest && (request.action() == ACTION_DELETE || !has_ended)) {
    throw Error(ErrorCode::kConflict,
                "job '{}' was submitted, cancelled or resumed after this request began, so it is unchanged",
                name);
  }
  runner_.stop_job(*job);
  if (request.action() == ACTION_DELETE) return context_.jobs.delete_job(*job);
  if (!has_ended) return context_.jobs.change_state(*job, JOB_CANCELLED);
  // A resumption may still be in transit, and must not undo this cancellation.
  const bool is_resumable = job->record.state() != JOB_COMPLETE;
  if (is_resumable && job->record.state_sequence() <= version.state_sequence)
    context_.jobs.advance_version(*job);
  if (is_latest) context_.jobs.commit_command(*job);
}

void ClientRequestHandler::resume_job(Job& job, const JobVersion& version) {
  const JobState state = job.record.state();
  const bool has_same_state = job.record.state_sequence() <= version.state_sequence;
  const bool should_queue = has_same_state && (state == JOB_FAILED || state == JOB_CANCELLED);
  if (!should_queue && !is_latest_command(job, version)) return;
  if (has_same_state && job.stall && job.stall->is_disk_projection)
    job.record.set_ignores_disk_projection(true);
  if (!should_queue) return context_.jobs.commit_command(job);
  // The input may have been corrected.
  if (job.record.phase() == PHASE_INGEST) context_.jobs.discard_input(job);
  context_.jobs.change_state(job, JOB_QUEUED);
}

NodeIndex ClientRequestHandler::get_node(const std::string& address) const {
  const std::optional<NodeIndex> node = context_.membership.find_node(address);
  if (!node) throw Error(ErrorCode::kNotFound, "there is no node {}", address);
  return *node;
}

void ClientRequestHandler::decommission_node(const std::string& address,
                                             const std::string& expected_version) {
  Membership& membership = context_.membership;
  const NodeIndex node = get_node(address);
  const Member& member = membership[node];
  const bool is_outdated = !expected_version.empty() && expected_version != get_node_version(member);
  if (member.record.is_decommissioned()) {
    // A restored record may have the decommissioning of an earlier disk, which the present one would end.
    if (is_outdated || member.has_reported_disk_id || member.was_decommissioned_in_epoch) return;
    membership.decommission_node(node);
    return membership.store_record(node);
  }
  if (is_outdated) {
    throw Error(ErrorCode::kConflict,
                "node {} was restarted or replaced after this request began, so it is unchanged", address);
  }
  // The override may have left out a seed that is lost permanently.
  const bool may_be_lost = member.session == 0 && context_.term.epoch() >= kSkippedEpochCount;
  if (membership.is_seed(member) && !may_be_lost) {
    throw Error(ErrorCode::kConflict, "node {} is a seed; replace its machine and keep its address instead",
                address);
  }
  const size_t remaining_count = membership.list_usable_nodes().size() - member.is_usable();
  if (remaining_count < context_.copy_count) {
    throw Error(ErrorCode::kConflict, "{} usable nodes would remain, but each blob needs {} copies",
                remaining_count, context_.copy_count);
  }
  membership.decommission_node(node);
  repairer_.start_draining();
  membership.store_record(node);
}

std::string ClientRequestHandler::describe_witness_wait(const std::string& address) const {
  const std::optional<Stall> stall = witnesses_.is_current()
                                         ? witnesses_.find_write_stall(/*includes_failed_writes=*/true)
                                         : witnesses_.find_report_stall();
  return stall && stall->missing_nodes.contains(address) ? stall->reason : "";
}

std::string ClientRequestHandler::describe_unknown_results() const {
  if (const std::string result = completions_.describe_unimported_result(); !result.empty())
    return "it may hold a result that the metadata has lost, of " + result;
  const std::optional<Stall> stall = witnesses_.find_report_stall();
  return stall ? "it may hold the last copy of a blob, because " + stall->reason : "";
}

CopyShortage ClientRequestHandler::compute_copy_shortage(uint64_t probe_round) const {
  CopyShortage shortage = repairer_.compute_shortage();
  shortage.add_shortage(auditor_.compute_shortage());
  // A manifest that is still unread may add a job.
  if (probe_.has_unconfirmed_node(probe_round) || importer_.is_import_pending() ||
      !describe_unknown_results().empty())
    shortage.add_unknown_shortage(context_.membership.size());
  // A count of 0 tells the operator that a further machine may fail. Without a write quorum the failed
  // witnesses cannot be replaced, so the count would hide the end of the repair.
  if (shortage.under_replicated_count == 0 && witnesses_.has_failed_witness() &&
      !witnesses_.find_write_stall(/*includes_failed_writes=*/true))
    shortage.under_replicated_count = 1;
  for (const std::string& address : witnesses_.list_required_addresses()) {
    if (const std::optional<NodeIndex> node = context_.membership.find_node(address))
      shortage.undrained_nodes.insert(*node);
  }
  return shortage;
}

NodeStatus ClientRequestHandler::make_node_status(NodeIndex node, const CopyShortage& shortage,
                                                  uint64_t probe_round) const {
  const Member& member = context_.membership[node];
  NodeStatus status;
  *status.mutable_info() = member.get_info();
  *status.mutable_load() = member.load;
  status.set_disk_fault(member.disk_fault);
  status.set_warning(member.warning);
  status.set_is_running(member.is_up);
  if (member.record.is_decommissioned()) {
    status.set_state(shortage.undrained_nodes.contains(node) ? NODE_DECOMMISSIONING : NODE_DECOMMISSIONED);
    if (const std::string warning = describe_unknown_results(); !warning.empty()) status.set_warning(warning);
  } else if (probe_.is_unconfirmed(node, probe_round)) {
    status.set_state(NODE_DOWN);
    status.set_warning("it did not answer a ping in time");
  } else if (member.is_up && !member.metadata_fault.empty()) {
    status.set_state(NODE_DOWN);
    status.set_warning(member.metadata_fault);
  } else {
    status.set_state(member.is_up ? NODE_UP : NODE_DOWN);
    if (!member.is_up && member.warning.empty())
      status.set_warning(describe_witness_wait(member.get_address()));
  }
  return status;
}

ClusterStatus ClientRequestHandler::make_cluster_status(uint64_t probe_round) const {
  ClusterStatus status;
  const CopyShortage shortage = compute_copy_shortage(probe_round);
  for (NodeIndex node = 0; node < context_.membership.size(); ++node)
    *status.add_nodes() = make_node_status(node, shortage, probe_round);
  std::sort(status.mutable_nodes()->begin(), status.mutable_nodes()->end(),
            [](const NodeStatus& left, const NodeStatus& right) {
              return left.info().address() < right.info().address();
            });
  status.set_coordinator(context_.term.node());
  status.set_epoch(context_.term.epoch());
  status.set_under_replicated_blob_count(shortage.under_replicated_count);
  status.set_unreachable_blob_count(shortage.unreachable_count);
  status.set_single_copy_blob_count(shortage.single_copy_count);
  return status;
}

}  // namespace roundtrip
