// The coordinator of one epoch: a single-threaded state machine, rebuilt from the metadata store and the
// nodes' heartbeats. See docs/cluster.md.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "cluster/coordinator/garbage_collector.h"
#include "cluster/coordinator/job_runner.h"
#include "cluster/coordinator/manifest_keeper.h"
#include "cluster/coordinator/name_releaser.h"
#include "cluster/coordinator/repair.h"

namespace roundtrip {

inline constexpr std::string_view kNodeKeyPrefix = "nodes/";
// The longest time between two calls of Coordinator::advance_state.
inline constexpr double kCoordinatorTickSeconds = 0.05;

using ClientCallback = std::function<void(std::optional<Error> error, ClientReply reply)>;

class Coordinator {
 public:
  // The entries are those under kNodeKeyPrefix and kJobKeyPrefix. Throws kCorrupt.
  Coordinator(CoordinatorEnvironment& environment, CoordinatorTerm term, unsigned copy_count,
              std::span<const KeyValue> node_entries, std::span<const KeyValue> job_entries);

  // Throws kConflict if the node belongs to another cluster or has seen a later epoch.
  HeartbeatReply handle_heartbeat(const Heartbeat& heartbeat);
  // Every answer, an error too, waits until the state that it describes is committed and the epoch confirmed.
  void handle_request(ClientRequest request, ClientCallback on_reply);
  // Call it after handle_request, after callbacks of the environment, and every kCoordinatorTickSeconds.
  void advance_state();

 private:
  struct WaitingRequest {
    ClientRequest request;
    ClientCallback on_reply;
    double deadline;
  };

  void check_node_term(const Heartbeat& heartbeat);
  void store_node_record(NodeIndex node);
  bool is_warm();
  void ping_down_nodes();
  void execute_request(WaitingRequest waiting);
  // Returns whether the answer is due.
  bool should_answer(const WaitingRequest& waiting);
  void apply_action(ClientRequest& request);
  ClientReply make_reply(const ClientRequest& request);
  void answer_request(const WaitingRequest& waiting, std::optional<Error> error);

  Job& get_job(const ClientRequest& request);
  Job& submit_job(const JobSpec& spec);
  void resume_job(Job& job);
  void decommission_node(const std::string& address);
  NodeStatus make_node_status(NodeIndex node) const;
  ClusterStatus make_cluster_status() const;

  CoordinatorContext context_;
  JobRunner runner_{context_};
  Repairer repairer_{context_};
  GarbageCollector collector_{context_};
  ManifestKeeper manifests_{context_};
  NameReleaser names_{context_};
  double warm_up_end_time_;
  bool is_warm_ = false;
  // Set when the metadata is older than what a node has seen. The coordinator then changes nothing.
  std::optional<Error> halt_error_;
  double tick_time_ = 0;
  double ping_time_ = 0;
  std::set<NodeIndex> pinged_nodes_;
  std::vector<WaitingRequest> new_requests_;
  std::vector<WaitingRequest> waiting_requests_;
};

}  // namespace roundtrip
