#include "cluster/cluster_client.h"

#include <map>
#include <shared_mutex>

#include "base/sleep.h"
#include "cluster/control_methods.h"
#include "cluster/job_spec.h"
#include "cluster/node/coordinator_link.h"

namespace roundtrip {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kRetryDelay{25};
// A lookup that has a cached table waits no longer than this for the coordinator to confirm it.
constexpr std::chrono::milliseconds kRefreshTimeout{1000};
constexpr std::chrono::milliseconds kRefreshRetryDelay{2000};
constexpr size_t kCachedTableCountMax = 64;

ClientRequest make_request(ClientAction action, const std::string& job_name = {}) {
  ClientRequest request;
  request.set_action(action);
  request.set_job_name(job_name);
  return request;
}

}  // namespace

struct ClusterClient::State {
  struct CachedTable {
    std::shared_ptr<const JobComponents> components;
    uint64_t cache_version = 0;
    Clock::time_point refresh_time;  // after a failed refresh
  };

  // Every action is idempotent, so a call with an unknown outcome is repeated.
  ClientReply call_coordinator(ClientRequest request, std::chrono::milliseconds wait = {},
                               std::chrono::milliseconds timeout = kCoordinatorCallTimeout) {
    const Clock::time_point wait_end = Clock::now() + wait;
    // The timeout counts from the first failure, so a long wait does not hide an outage.
    Clock::time_point deadline = wait_end + timeout;
    std::string last_error;
    do {
      const Clock::time_point now = Clock::now();
      if (const std::optional<CoordinatorLink::Route> route = link.find_route()) {
        request.set_wait_seconds(
            std::chrono::duration<double>(std::min(wait_end, deadline - timeout) - now).count());
        try {
          return call_rpc(transport, route->address, kClientRequestMethod, request,
                          {std::chrono::ceil<std::chrono::milliseconds>(deadline - now), route->stop_token});
        } catch (const Error& error) {
          if (error.get_code() != ErrorCode::kUnavailable && error.get_code() != ErrorCode::kAborted) throw;
          last_error = error.what();
        }
      } else {
        last_error = link.get_last_error();
      }
      deadline = std::min(deadline, Clock::now() + timeout);
    } while (sleep_unless_stopped(kRetryDelay, link.get_shutdown_token()) && Clock::now() < deadline);
    throw Error(ErrorCode::kUnavailable, "no coordinator answers: {}", last_error);
  }

  std::shared_ptr<const JobComponents> fetch_components(const std::string& job,
                                                        std::chrono::milliseconds timeout) {
    const uint64_t cache_version = link.get_job_cache_version();
    const ResultSnapshot snapshot =
        call_coordinator(make_request(ACTION_GET_COMPONENTS, job), {}, timeout).results();
    const std::vector<BlobRef> shards(snapshot.component_table().begin(), snapshot.component_table().end());
    const std::lock_guard lock(cache_mutex);
    if (shards.empty()) {
      table_by_job.erase(job);
      return nullptr;
    }
    if (table_by_job.size() >= kCachedTableCountMax) table_by_job.erase(table_by_job.begin());
    table_by_job[job] = {
        std::make_shared<JobComponents>(snapshot.status().job_id(), shards, ComponentTable(blobs, shards)),
        cache_version};
    return table_by_job[job].components;
  }

  Transport& transport;
  CoordinatorLink& link;
  BlobSource& blobs;
  std::shared_mutex cache_mutex;
  std::map<std::string, CachedTable> table_by_job;
};

ClusterClient::ClusterClient(Transport& transport, CoordinatorLink& link, BlobSource& blobs)
    : state_(std::make_unique<State>(transport, link, blobs)) {}

ClusterClient::~ClusterClient() = default;

JobStatus ClusterClient::submit_job(const JobSpec& spec) {
  validate_job_spec(spec);
  ClientRequest request = make_request(ACTION_SUBMIT, spec.name());
  *request.mutable_spec() = spec;
  return state_->call_coordinator(std::move(request)).status();
}

JobStatus ClusterClient::get_job_status(const std::string& job, std::chrono::milliseconds wait) {
  return state_
      ->call_coordinator(make_request(ACTION_GET_STATUS, job),
                         std::min<std::chrono::milliseconds>(wait, kStatusWaitMax))
      .status();
}

JobList ClusterClient::list_jobs() { return state_->call_coordinator(make_request(ACTION_LIST_JOBS)).jobs(); }

JobStatus ClusterClient::cancel_job(const std::string& job) {
  return state_->call_coordinator(make_request(ACTION_CANCEL, job)).status();
}

JobStatus ClusterClient::resume_job(const std::string& job) {
  return state_->call_coordinator(make_request(ACTION_RESUME, job)).status();
}

void ClusterClient::delete_job(const std::string& job) {
  // By ID, so that a repeated call cannot delete a later job of the same name.
  ClientRequest request = make_request(ACTION_DELETE, job);
  request.set_job_id(get_job_status(job).job_id());
  state_->call_coordinator(std::move(request));
}

ResultSnapshot ClusterClient::get_results(const std::string& job) {
  ResultSnapshot snapshot = state_->call_coordinator(make_request(ACTION_GET_RESULTS, job)).results();
  for (int filled_count = 0; filled_count < snapshot.ranges_size();) {
    ClientRequest request = make_request(ACTION_GET_RANGES, job);
    request.set_job_id(snapshot.status().job_id());
    for (int index = filled_count; index < snapshot.ranges_size(); ++index) {
      request.add_range_indexes(snapshot.ranges(index).index());
    }
    ClientReply reply = state_->call_coordinator(std::move(request));
    for (FinishedRange& range : *reply.mutable_results()->mutable_ranges()) {
      *snapshot.mutable_ranges(filled_count++) = std::move(range);
    }
  }
  return snapshot;
}

std::shared_ptr<const JobComponents> ClusterClient::find_components(const std::string& job,
                                                                    const JobComponents* stale) {
  State::CachedTable cached;
  {
    const std::shared_lock lock(state_->cache_mutex);
    if (const auto entry = state_->table_by_job.find(job); entry != state_->table_by_job.end())
      cached = entry->second;
  }
  const bool is_usable = cached.components && cached.components.get() != stale;
  if (is_usable && (cached.cache_version == state_->link.get_job_cache_version() ||
                    !state_->link.find_route() || Clock::now() < cached.refresh_time)) {
    return cached.components;
  }
  try {
    return state_->fetch_components(job, is_usable ? kRefreshTimeout : kCoordinatorCallTimeout);
  } catch (const Error& error) {
    const std::lock_guard lock(state_->cache_mutex);
    if (error.get_code() == ErrorCode::kNotFound) state_->table_by_job.erase(job);
    const auto entry = state_->table_by_job.find(job);
    if (!is_usable || entry == state_->table_by_job.end()) throw;
    entry->second.refresh_time = Clock::now() + kRefreshRetryDelay;
    return entry->second.components;
  }
}

ClusterStatus ClusterClient::get_cluster_status() {
  return state_->call_coordinator(make_request(ACTION_GET_CLUSTER)).cluster();
}

NodeStatus ClusterClient::decommission_node(const std::string& address) {
  ClientRequest request = make_request(ACTION_DECOMMISSION);
  request.set_node(address);
  return state_->call_coordinator(std::move(request)).node();
}

}  // namespace roundtrip
