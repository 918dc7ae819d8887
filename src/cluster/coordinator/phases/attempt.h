// One run of a program on a group of workers.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "cluster/coordinator/context.h"

namespace roundtrip {

struct AttemptPlan {
  std::string job_id;
  std::string graph_id;
  // By worker index.
  std::vector<NodeIndex> worker_nodes;
  std::vector<WorkerRequest> requests;
  uint64_t worker_share_bytes = 0;
  // The candidates for the copies of the blobs that a node's workers write.
  std::function<BlobPlacement(NodeIndex)> place_copies;

  // All workers get the share of the most crowded node, so that they make the same decisions.
  void assign_workers(const Membership& membership, std::vector<NodeIndex> nodes);
};

struct AttemptFailure {
  Error error;
  NodeIndex node;
  // Whether the cause is a node that went down. Otherwise all nodes may still be up.
  bool is_node_lost = false;
  // Whether the membership is the same as at the attempt's start, so that a retry would get the same plan.
  bool has_same_nodes = false;
  bool is_interruption = false;  // by Attempt::interrupt_workers
  double start_time = 0;         // of the attempt
};

// The attempt is open for as long as the object exists; destroying it cancels the workers that still run.
class Attempt {
 public:
  // Starts the workers. `on_reply` runs after each node's answer, and must not destroy the attempt.
  Attempt(CoordinatorContext& context, AttemptPlan plan, std::function<void()> on_reply = {});
  ~Attempt();

  // Returns whether the attempt has succeeded or failed. A member that is down fails it, and so does a blob
  // that has lost its holders. The results are valid only until the coordinator's next event.
  bool poll_completion();
  // Whether results that have arrived count after a failure.
  bool keeps_partial_results() const { return keeps_partial_results_; }
  // Fails the attempt because of `node`, whose own results it then does not wait for.
  void interrupt_workers(NodeIndex node);
  // Whether all workers have ended and are free for other attempts, while segments still wait for the disks.
  bool is_syncing() const { return release_time_ && !running_hosts_.empty() && !failure_; }
  const std::optional<AttemptFailure>& get_failure() const { return failure_; }
  // By worker index, after a success. Every blob in them has the required copies. After a failure in the
  // crossing phase of a search, the results that have arrived are valid by themselves.
  std::vector<WorkerResult>& get_results() { return results_; }

  const std::string& get_id() const { return id_; }
  const std::vector<NodeIndex>& get_worker_nodes() const { return worker_nodes_; }
  double get_start_time() const { return start_time_; }
  double get_elapsed_seconds() const { return context_.get_time_seconds() - start_time_; }
  // The part of that time before the workers had ended.
  double get_work_seconds() const {
    return release_time_.value_or(context_.get_time_seconds()) - start_time_;
  }
  double get_progress() const;

 private:
  struct Host {
    uint64_t session = 0;
    std::vector<uint32_t> worker_indexes;
    bool is_syncing = false;
    bool is_awaited = true;  // after a failure
  };

  void send_command(NodeIndex node, NodeCommand command);
  void handle_reply(NodeIndex node, std::optional<Error> error, CommandReply reply);
  bool has_ended() const;
  void discard_departed_results();
  void record_failure(AttemptFailure failure);
  void cancel_workers(bool only_interrupts = false);
  bool is_host_up(NodeIndex node, const Host& host) const;

  CoordinatorContext& context_;
  const std::string id_;
  const std::vector<NodeIndex> worker_nodes_;
  const bool keeps_partial_results_;
  const double start_time_;
  const uint64_t start_membership_version_;
  const std::function<void()> on_reply_;
  std::map<NodeIndex, Host> running_hosts_;
  size_t syncing_host_count_ = 0;
  std::optional<double> release_time_;
  uint64_t checked_membership_version_;
  std::vector<WorkerResult> results_;
  std::optional<AttemptFailure> failure_;
  double failure_time_ = 0;
  bool is_cancelled_ = false;
  CallbackGuard guard_;
};

}  // namespace roundtrip
