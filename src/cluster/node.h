// One member of a cluster: its blob store, its workers and, on a seed, metadata members and a candidate for
// coordinator.
#pragma once

#include <memory>

#include "cluster/cluster_client.h"
#include "cluster/memory_plan.h"
#include "cluster/node/execution/memory_budget.h"
#include "cluster/node_options.h"
#include "net/transport.h"

namespace roundtrip {

class Node {
 public:
  // Returns once the peer port is bound; the node then joins the cluster in the background. It also tunes the
  // process's allocator and raises its file limit. Throws kInvalidInput, kUnavailable if the port is taken,
  // or kConflict if the data directory is in use.
  explicit Node(NodeOptions options);
  ~Node();

  // See drain_node.
  void drain_blobs(std::chrono::milliseconds timeout, const std::function<bool()>& is_cancelled);
  // Stops the workers, the metadata members and the transport. Blocked and later calls fail. Call it before
  // destroying what handlers registered with get_transport() use.
  void stop();

  ClusterClient& get_client();
  BlobSource& get_blobs();
  Transport& get_transport();
  MemoryBudget& get_work_memory();
  // With a certificate for the advertised host if the node uses TLS.
  const Credentials& get_credentials() const;

  // These do not block.
  const NodeInfo& get_info() const;
  const std::vector<std::string>& get_seeds() const;
  NodeLoad get_load() const;
  // Whether a coordinator has answered a recent heartbeat and reports this node as up, and it is not
  // draining.
  bool is_ready() const;
  bool is_coordinator() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace roundtrip
