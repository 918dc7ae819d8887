// The operations that the HTTP API of any node offers. Each is forwarded to the coordinator, which answers
// from committed state after it has confirmed its epoch.
//
// Every method blocks and is thread-safe. It retries through a coordinator failover, and throws kUnavailable
// after kCoordinatorCallTimeout. `job` is a name, `latest` or `latest:SERIES`; an unknown
// one throws kNotFound.
#pragma once

#include <chrono>
#include <memory>
#include <string>
#include <vector>

#include "cluster/component_cache.h"
#include "cluster/job_spec.h"
#include "cluster/status.pb.h"

namespace roundtrip {

class CoordinatorLink;
class NamedToken;
class TokenRequest;
class Transport;

inline constexpr std::chrono::seconds kCoordinatorCallTimeout{10};
inline constexpr std::chrono::seconds kStatusWaitMax{30};

class ClusterClient {
 public:
  ClusterClient(Transport& transport, CoordinatorLink& link, BlobSource& blobs);
  ~ClusterClient();

  // Each mutating method takes the `version` that its caller got from these, and has no effect on a later job
  // or process, or after a later command. An unused name has a version too.
  std::string get_job_version(const std::string& job);
  std::string get_node_version(const std::string& address);
  // All names share the version of the token list.
  std::string get_token_version(const std::string& name);

  // Returns the existing job if it has the same name and specification. Throws kConflict if only the name is
  // the same, or kInvalidInput.
  JobStatus submit_job(const JobSpec& spec, const std::string& version);
  // With a positive `wait`, returns as soon as the job is complete, failed or cancelled, or else after `wait`
  // (at most kStatusWaitMax).
  JobStatus get_job_status(const std::string& job, std::chrono::milliseconds wait = {});
  JobStatus get_job_status_by_id(const std::string& job_id);
  // A long list is read in pages, so it may describe its jobs at different instants.
  JobList list_jobs(bool omits_input_paths = false);
  // Keeps what is committed. Does nothing to a job that is complete, failed or cancelled.
  JobStatus cancel_job(const std::string& job, const std::string& version);
  // Queues a cancelled or failed job again, from its last commit. Does nothing to any other.
  JobStatus resume_job(const std::string& job, const std::string& version);
  // Stops the job if it runs, and removes its records and blobs.
  void delete_job(const std::string& job, const std::string& version);
  ResultSnapshot get_results(const std::string& job);
  // Fills `snapshot.input`, which get_results leaves empty, because it may take hundreds of megabytes.
  void load_input_files(ResultSnapshot& snapshot);

  // Returns null until the SCC phase has committed. The result is cached under a lease that calls renew in
  // the background; the coordinator revokes it when `job` may mean another job. If a lookup throws
  // kUnavailable, pass the result as `stale` to fetch the current replicas, and try once more.
  std::shared_ptr<const JobComponents> find_components(const std::string& job,
                                                       const JobComponents* stale = nullptr);

  ClusterStatus get_cluster_status();
  // Starts moving the node's blobs to other nodes; its state tells when that is done. Throws kNotFound, or
  // kConflict if too few nodes would remain or the node supervises a metadata member.
  NodeStatus decommission_node(const std::string& address, const std::string& version);

  // Returns the named tokens after the change that `request` may have. Throws kConflict for a name that is
  // taken, or that has changed since `version`, which every change needs.
  std::vector<NamedToken> send_token_request(const TokenRequest& request, const std::string& version = {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace roundtrip
