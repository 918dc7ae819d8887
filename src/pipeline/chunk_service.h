// Serves a node's chunks to its peers, relays pulls between peers whose link is cut, and remembers through
// which relay this node reaches a peer. Thread-safe.
#pragma once

#include "base/blocking_pool.h"
#include "net/transport.h"
#include "pipeline/chunk_store.h"

namespace roundtrip {

// From a PullRequest to a PullReply. kNotFound means that the receiver was reached, but has no access to the
// chunks.
inline constexpr Method kPullMethod{500, "pipeline.pull", TrafficClass::kBulk};
// Tells a cut link from a busy one, because it does not queue behind chunks. The header is empty, or names
// the node to which the receiver relays the probe.
inline constexpr Method kLinkProbeMethod{501, "pipeline.probe"};

class ChunkService {
 public:
  // Registers the RPC handlers. `transport` must be stopped before the service is destroyed.
  ChunkService(Transport& transport, ChunkStore& store);

  Transport& get_transport() { return transport_; }
  ChunkStore& get_store() { return store_; }

  // Empty if the direct link should be tried.
  std::string find_relay(const std::string& source_node) const;
  void remember_relay(const std::string& source_node, const std::string& relay_node);

 private:
  struct Route {
    std::string relay_node;
    double expiry_time;
  };

  void handle_pull(PullRequest request, const Responder& responder);
  void relay_call(const std::string& node, const Method& method, OutgoingMessage request,
                  const Responder& responder);

  Transport& transport_;
  ChunkStore& store_;
  mutable std::mutex mutex_;
  std::map<std::string, Route> route_by_source_;
  BlockingPool disk_pool_;
};

}  // namespace roundtrip
