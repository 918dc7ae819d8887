// The routes that control a job, or run over all of its results.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <set>

#include "api/bulk/verification_run.h"
#include "api/protocol/api_error.h"
#include "api/protocol/coverage_headers.h"
#include "api/protocol/job_spec_json.h"
#include "api/protocol/status_json.h"
#include "api/server/routes.h"
#include "api/server/version_binding.h"
#include "cluster/coordinator/state/job_version.h"
#include "cluster/job_spec.h"

namespace roundtrip::routes {
namespace {

void log_request(std::string_view event, const RouteCall& call) {
  spdlog::info("{} job={:?} client={}", event, call.subject, call.request.client_address);
}

// A proxy may keep the connection open after its client has left. A delayed request without `if_version` is
// therefore bound to the time of its arrival: a version's sequence number is at least the Unix time in ms.
// A superseded request is `unavailable` unless the coordinator `reports_conflict`, because a clock that was
// set back has the same effect as a later command.
std::string bind_job_version(const RouteCall& call, bool reports_conflict = true) {
  // A prompt request does not depend on the difference between the clocks of this node and the coordinator.
  constexpr std::chrono::milliseconds kPromptAgeMax{200};
  // The kernel counts the age in timer ticks.
  constexpr std::chrono::milliseconds kAgeErrorMax{20};
  std::string text = bind_version(call, &ClusterClient::get_job_version);
  if (call.target.find_text("if_version")) return text;
  const std::chrono::milliseconds age = call.request.get_age();
  if (age <= kPromptAgeMax) return text;
  const auto now = floor<std::chrono::milliseconds>(std::chrono::system_clock::now()).time_since_epoch();
  JobVersion version = parse_job_version(text);
  // The sequence number stays ahead after a clock was corrected, and then does not tell when the job changed.
  const std::chrono::milliseconds change_time_max = (reports_conflict ? now : now - age) + kAgeErrorMax;
  if (std::cmp_greater(version.state_sequence, change_time_max.count())) {
    throw Error(ErrorCode::kUnavailable,
                "the request has waited for {} ms, and the clocks cannot tell whether job '{}' has changed "
                "since; repeat it, or send if_version",
                age.count(), call.subject);
  }
  version.state_sequence = std::min<uint64_t>(version.state_sequence, (now - age + kAgeErrorMax).count());
  return format_job_version(version);
}

// Names the options of `spec` that differ from those of `existing`, a status's specification without its
// lists.
std::string describe_differences(JobSpec spec, const JobSpec& existing) {
  spec.mutable_input()->clear_manifest();
  spec.mutable_input()->clear_excluded_accounts();
  spec.clear_through_accounts();
  std::set<std::string> keys;
  for (const Json& change : Json::diff(describe_job_spec(existing), describe_job_spec(spec))) {
    const std::string path = change.at("path");
    keys.insert(path.substr(1, path.find('/', 1) - 1));
  }
  return keys.empty() ? "through_accounts, manifest or excluded_accounts"
                      : fmt::to_string(fmt::join(keys, ", "));
}

}  // namespace

ServerResponse list_jobs(const RouteCall& call) {
  const JobList list = call.context.client.list_jobs();
  const auto describe_element = [&](size_t index) {
    Json job = describe_job(list.jobs(static_cast<int>(index)));
    for (const char* key : {"finished_ranges", "partitions", "node_usage"}) job.erase(key);
    return job;
  };
  return make_json_array_response(list.jobs().size(), describe_element, {{"jobs", Json::array()}});
}

ServerResponse submit_job(const RouteCall& call) {
  const JobSpec spec = parse_job_spec(call.subject, parse_json_body(call.request));
  log_request("submit_requested", call);
  const std::string version = bind_job_version(call);
  try {
    return make_json_response(describe_job(call.context.client.submit_job(spec, version)));
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kConflict ||
        call.context.client.get_job_version(call.subject) != version)
      throw;
    throw Error(ErrorCode::kConflict, "{} (in {}); delete it or use another name", error.what(),
                describe_differences(spec, call.context.client.get_job_status(call.subject).spec()));
  }
}

ServerResponse get_job(const RouteCall& call) {
  using Seconds = std::chrono::duration<double>;
  const Seconds requested_wait(call.target.get_number("wait_seconds", kStatusWaitMax.count()));
  const Seconds wait = std::max<Seconds>(requested_wait - call.request.queue_time, Seconds(0));
  const JobStatus status =
      call.context.client.get_job_status(call.subject, ceil<std::chrono::milliseconds>(wait));
  return {.body = format_json(describe_job(status)), .headers = {{kJobIdHeader, status.job_id()}}};
}

ServerResponse get_job_version(const RouteCall& call) {
  return make_json_response({{"version", call.context.client.get_job_version(call.subject)}});
}

ServerResponse delete_job(const RouteCall& call) {
  // A repeated request would delete one job after another.
  if (is_latest_name(call.subject)) {
    throw Error(ErrorCode::kInvalidInput, "a job is deleted by its name, not as '{}'", call.subject);
  }
  // A proxy keeps the connection open after its client has left, so only the client can bind the request.
  if (!call.target.find_text("if_version")) {
    throw Error(ErrorCode::kInvalidInput,
                "DELETE needs the parameter if_version; read its value from GET /v1/jobs/JOB/version");
  }
  log_request("delete_requested", call);
  call.context.client.delete_job(call.subject, bind_job_version(call));
  return make_json_response({{"deleted", call.subject}});
}

ServerResponse cancel_job(const RouteCall& call) {
  log_request("cancel_requested", call);
  return make_json_response(
      describe_job(call.context.client.cancel_job(call.subject, bind_job_version(call))));
}

ServerResponse resume_job(const RouteCall& call) {
  log_request("resume_requested", call);
  return make_json_response(describe_job(
      call.context.client.resume_job(call.subject, bind_job_version(call, /*reports_conflict=*/false))));
}

ServerResponse verify_job(const RouteCall& call) {
  const bool reachable_only = call.target.get_flag("reachable_only");
  const ResultSnapshot snapshot = call.context.get_results(call.subject, reachable_only);
  return {.body = format_json(verify_results(call.context.find_part_cluster(), snapshot, reachable_only)),
          .headers = {{kJobIdHeader, snapshot.status().job_id()}}};
}

}  // namespace roundtrip::routes
