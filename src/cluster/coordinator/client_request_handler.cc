#include "cluster/coordinator/client_request_handler.h"

#include <algorithm>

#include "cluster/coordinator/job_report.h"
#include "cluster/excluded_accounts.h"
#include "cluster/job_spec.h"
#include "cluster/job_status.h"

namespace roundtrip {
namespace {

constexpr size_t kWaitingRequestCountMax = 10000;

}  // namespace

void ClientRequestHandler::queue_request(ClientRequest request, ClientCallback on_reply) {
  if (new_requests_.size() + waiting_requests_.size() >= kWaitingRequestCountMax) {
    return on_reply(
        Error(ErrorCode::kUnavailable, "the coordinator has {} requests waiting", kWaitingRequestCountMax),
        {});
  }
  const double deadline = context_.get_time_seconds() + request.wait_seconds();
  new_requests_.push_back({std::move(request), std::move(on_reply), deadline});
}

void ClientRequestHandler::execute_new_requests(const std::optional<Error>& halt_error) {
  for (WaitingRequest& waiting : std::exchange(new_requests_, {})) {
    if (halt_error) {
      answer_request(waiting, Error(ErrorCode::kUnavailable, "{}", halt_error->what()));
    } else {
      execute_request(std::move(waiting));
    }
  }
}

void ClientRequestHandler::answer_due_requests() {
  std::erase_if(waiting_requests_, [this](const WaitingRequest& waiting) {
    try {
      if (waiting.input_check && !waiting.input_check->poll_completion()) return false;
    } catch (const Error& error) {
      answer_request(waiting, error);
      return true;
    }
    if (!is_answer_due(waiting)) return false;
    answer_request(waiting, std::nullopt);
    return true;
  });
}

void ClientRequestHandler::execute_request(WaitingRequest waiting) {
  try {
    if (waiting.request.action() == ACTION_SUBMIT &&
        context_.jobs.is_name_reserved(waiting.request.spec().name())) {
      return new_requests_.push_back(std::move(waiting));
    }
    apply_action(waiting.request);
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
  if (context_.get_time_seconds() >= waiting.deadline) return true;
  return job == nullptr || job->record.is_deleted() || is_terminal_state(job->record.state());
}

// Also binds the request to the ID of its job, so that the answer cannot describe a later job of that name.
void ClientRequestHandler::apply_action(ClientRequest& request) {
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

ClientReply ClientRequestHandler::make_reply(const ClientRequest& request) {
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

void ClientRequestHandler::answer_request(const WaitingRequest& waiting, std::optional<Error> error) {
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

Job& ClientRequestHandler::get_job(const ClientRequest& request) {
  Job* job = request.job_id().empty() ? context_.jobs.find_job_by_name(request.job_name())
                                      : context_.jobs.find_job_by_id(request.job_id());
  if (job != nullptr && !job->record.is_deleted()) return *job;
  if (request.job_name() == kLatestJobName) throw Error(ErrorCode::kNotFound, "no job is complete");
  throw Error(ErrorCode::kNotFound, "there is no job named '{}'", request.job_name());
}

Job& ClientRequestHandler::submit_job(const JobSpec& spec) {
  validate_job_spec(spec);
  Job* job = context_.jobs.find_job_by_name(spec.name());
  if (job == nullptr) return context_.jobs.create_job(spec);
  if (!matches_submitted_spec(job->checkpoint, spec)) {
    throw Error(ErrorCode::kConflict, "job '{}' exists with a different specification", spec.name());
  }
  return *job;
}

void ClientRequestHandler::resume_job(Job& job) {
  if (job.stall && job.stall->code == ErrorCode::kDiskFull) job.record.set_ignores_disk_projection(true);
  const JobState state = job.record.state();
  if (state != JOB_FAILED && state != JOB_CANCELLED) return;
  // The input may have been corrected.
  if (job.record.phase() == PHASE_INGEST) context_.jobs.discard_input(job);
  context_.jobs.change_state(job, JOB_QUEUED);
}

void ClientRequestHandler::decommission_node(const std::string& address) {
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
  membership.store_record(*node);
}

NodeStatus ClientRequestHandler::make_node_status(NodeIndex node) const {
  const Member& member = context_.membership[node];
  NodeStatus status;
  *status.mutable_info() = member.get_info();
  *status.mutable_load() = member.load;
  status.set_disk_fault(member.disk_fault);
  status.set_warning(member.warning);
  if (member.record.is_decommissioned()) {
    status.set_state(repairer_.is_drained(node) ? NODE_DECOMMISSIONED : NODE_DECOMMISSIONING);
  } else {
    status.set_state(member.is_up ? NODE_UP : NODE_DOWN);
  }
  return status;
}

ClusterStatus ClientRequestHandler::make_cluster_status() const {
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
