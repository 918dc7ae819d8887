// `latest` and `latest:SERIES` hide which job has answered, and with which options. A response to such a
// request that has the job's ID therefore also gets the job's name and options as headers.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "cluster/cluster_client.h"
#include "net/http_client.h"

namespace roundtrip {

// Thread-safe. It asks the coordinator once for each job, so that a cached lookup needs no coordinator.
class LatestHeaders {
 public:
  explicit LatestHeaders(ClusterClient& client) : client_(client) {}

  // `job` is the name in the request. Throws as ClusterClient does.
  void add_headers(std::string_view job, HttpHeaders& headers);

 private:
  ClusterClient& client_;
  std::mutex mutex_;
  std::map<std::string, HttpHeaders> headers_by_job_id_;
};

}  // namespace roundtrip
