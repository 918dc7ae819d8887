// Resolves the blob IDs of one job's segments and component table, so that a client can read nothing else,
// and so that reading many blobs costs the coordinator one snapshot. Thread-safe.
#pragma once

#include <mutex>
#include <string>
#include <unordered_map>
#include "cluster/cluster_client.h"

namespace roundtrip {

class ResultBlobCache {
 public:
  explicit ResultBlobCache(ClusterClient& client) : client_(client) {}

  // `refresh` fetches the current replicas. Throws kNotFound.
  BlobRef find_blob(const std::string& job, const std::string& blob_id, bool refresh);

 private:
  ClusterClient& client_;
  std::mutex mutex_;
  std::string job_;
  std::unordered_map<std::string, BlobRef> blobs_;
};

}  // namespace roundtrip
