// Serves a node's chunks to its peers. Thread-safe.
#pragma once

#include "base/blocking_pool.h"
#include "net/transport.h"
#include "pipeline/chunk_store.h"

namespace roundtrip {

// From a PullRequest to a PullReply. kNotFound means that the receiver was reached, but has no access to the
// chunks.
inline constexpr Method kPullMethod{500, "pipeline.pull", TrafficClass::kBulk, Delivery::kRepeatable};

class ChunkService {
 public:
  // Registers the RPC handlers. `transport` must be stopped before the service is destroyed.
  ChunkService(Transport& transport, ChunkStore& store);

  Transport& get_transport() { return transport_; }
  ChunkStore& get_store() { return store_; }

 private:
  void handle_pull(const PullRequest& request, const Responder& responder);

  Transport& transport_;
  ChunkStore& store_;
  BlockingPool disk_pool_;
};

}  // namespace roundtrip
