// A deterministic discrete-event world for the coordinator: a clock, simulated nodes and a metadata store.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <random>

#include "cluster/coordinator/coordinator.h"
#include "unit/cluster/simulated_node.h"
#include "unit/support/memory_store.h"

namespace roundtrip {

class SimulatedCluster : public SimulatedNodes, private CoordinatorEnvironment {
 public:
  // The nodes take turns on `machine_count` machines.
  explicit SimulatedCluster(size_t node_count, size_t machine_count = 1, uint64_t seed = 1,
                            const HistoryLimits& limits = {.batch_commit_count_min = 8,
                                                           .unarchived_job_count_max = 1});
  ~SimulatedCluster() override;

  // Starts the next epoch. Queued transactions and answers in flight are lost.
  void replace_coordinator(const std::string& failed_predecessor = {});
  // The same, after a restart of the coordinator's process and of every node that is a seed and is not dead.
  void restart_seeds();
  // Includes restart_seeds.
  void lose_metadata();
  struct MetadataSnapshot {
    CoordinatorTerm term;
    std::vector<KeyValue> entries;
  };
  std::vector<KeyValue> read_entries(std::string_view prefix);
  MetadataSnapshot take_metadata_snapshot();
  // The epochs after the snapshot's recur. Includes restart_seeds, unless `is_metadata_external`.
  void restore_metadata(const MetadataSnapshot& snapshot);
  // While the store is stalled, no transaction commits and no epoch is confirmed.
  void set_metadata_stalled(bool is_stalled) { is_metadata_stalled_ = is_stalled; }
  bool is_metadata_stalled() const { return is_metadata_stalled_; }
  // Stalls the store after `count` transactions, counted from the next one of `step`.
  void stall_metadata_at(std::string step, size_t count) { planned_stall_ = {std::move(step), count}; }

  CoordinatorEnvironment& get_environment() { return *this; }
  double get_time_seconds() const override { return now_; }
  void run_for(double seconds);
  // Returns false if `condition` is still false after `timeout_seconds`.
  bool run_until(const std::function<bool()>& condition, double timeout_seconds = 300);

  // Runs until the answer arrives. Throws its error, or kUnavailable if there is none within 10 s.
  ClientReply call_coordinator(const ClientRequest& request);
  // Discards the answer.
  void send_request(const ClientRequest& request) {
    coordinator_->handle_request(request, [](auto&&...) {});
  }
  HeartbeatReply send_heartbeat(const Heartbeat& heartbeat) {
    return coordinator_->handle_heartbeat(heartbeat);
  }

  double history_read_seconds = 0;
  size_t prefix_read_count = 0;
  std::set<std::string> former_seeds;
  bool is_metadata_external = false;
  // The tasks of ingest and partition report that their input needs more memory on a smaller node.
  uint64_t input_node_memory_bytes = 0;
  // The commands sent so far, by node.
  std::vector<std::pair<std::string, NodeCommand>> sent_commands;

 private:
  struct QueuedWrite {
    Transaction transaction;
    std::string step;
    std::function<void()> on_confirmed;
  };
  struct PlannedStall {
    std::string step;  // empty once it is reached
    size_t transaction_count;
  };

  int64_t get_unix_time_ms() const override { return static_cast<int64_t>(now_ * 1000); }
  uint64_t generate_random_id() override { return random_(); }
  uint64_t get_incarnation() const override { return incarnation_; }
  void send_command(const std::string& address, const NodeCommand& command, double timeout_seconds,
                    CommandCallback on_reply) override;
  LinkStatus get_link_status(const std::string& address) override {
    const SimulatedNode& node = get_node(address);
    return {node.is_responsive() ? 0 : INFINITY, node.is_dead};
  }
  bool is_in_seed_list(const std::string& address) const override { return !former_seeds.contains(address); }
  bool has_external_metadata() const override { return is_metadata_external; }
  void queue_transaction(Transaction transaction, std::string_view step) override;
  void confirm_writes(std::function<void()> on_confirmed) override;
  void read_prefix(std::string prefix, std::function<void(std::span<const KeyValue>)> on_read) override;
  size_t get_queued_transaction_count() const override { return queued_writes_.size(); }

  void run_tick();
  void run_heartbeats();
  void commit_writes();
  void finish_command(const std::string& address, const NodeCommand& command,
                      const CommandCallback& on_reply);
  std::vector<TaskCommit> list_stored_commits(const JobRecord& record);
  void check_deletion(const std::string& address, const DeleteBlobsCommand& deletion);

  const HistoryLimits limits_;
  double now_ = 1000;
  uint64_t tick_count_ = 0;
  uint64_t incarnation_ = uint64_t{1} << 32;  // above those of the nodes
  std::mt19937_64 random_;
  std::multimap<double, std::function<void()>> events_;
  std::unique_ptr<MemoryStore> store_ = std::make_unique<MemoryStore>();
  bool is_metadata_stalled_ = false;
  std::optional<PlannedStall> planned_stall_;
  std::deque<QueuedWrite> queued_writes_;
  CoordinatorTerm term_;
  std::unique_ptr<Coordinator> coordinator_;
};

}  // namespace roundtrip
