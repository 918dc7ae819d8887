#include "unit/cluster/simulated_cluster.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

namespace roundtrip {
namespace {

constexpr double kTickSeconds = 0.02;
constexpr uint64_t kTicksPerHeartbeat = 10;
constexpr double kSilenceTimeoutSeconds = 5;
constexpr double kRequestTimeoutSeconds = 10;

}  // namespace

SimulatedCluster::SimulatedCluster(size_t node_count, size_t machine_count, uint64_t seed) : random_(seed) {
  spdlog::set_level(spdlog::level::off);
  for (size_t index = 0; index < node_count; ++index)
    add_node(fmt::format("machine-{}", index % machine_count));
  term_.set_cluster_id(1);
  replace_coordinator();
  run_for(1);
}

SimulatedCluster::~SimulatedCluster() { coordinator_.reset(); }

void SimulatedCluster::replace_coordinator(const std::string& failed_predecessor) {
  coordinator_.reset();
  queued_writes_.clear();
  term_.set_epoch(term_.epoch() + 1);
  coordinator_ =
      std::make_unique<Coordinator>(static_cast<CoordinatorEnvironment&>(*this), term_, failed_predecessor, 2,
                                    read_prefix(kNodeKeyPrefix), read_prefix(kJobKeyPrefix));
}

void SimulatedCluster::lose_metadata() {
  store_ = std::make_unique<MemoryStore>();
  term_.set_cluster_id(term_.cluster_id() + 1);
  term_.set_epoch(0);
  events_.clear();
  replace_coordinator();
}

SimulatedCluster::MetadataSnapshot SimulatedCluster::take_metadata_snapshot() {
  MetadataSnapshot snapshot{term_, read_prefix(kJobKeyPrefix)};
  for (KeyValue& entry : read_prefix(kNodeKeyPrefix)) snapshot.entries.push_back(std::move(entry));
  return snapshot;
}

void SimulatedCluster::restore_metadata(const MetadataSnapshot& snapshot) {
  store_ = std::make_unique<MemoryStore>();
  for (const KeyValue& entry : snapshot.entries)
    store_->commit_transaction(Transaction().put_value(entry.key, entry.value), {});
  term_ = snapshot.term;
  events_.clear();
  replace_coordinator();
}

std::vector<KeyValue> SimulatedCluster::read_prefix(std::string_view prefix) {
  return store_->read_range({std::string(prefix), get_prefix_end(prefix), 0, SIZE_MAX}, {}).entries;
}

void SimulatedCluster::run_for(double seconds) {
  for (const double end_time = now_ + seconds; now_ < end_time;) run_tick();
}

bool SimulatedCluster::run_until(const std::function<bool()>& condition, double timeout_seconds) {
  for (const double end_time = now_ + timeout_seconds; !condition(); run_tick()) {
    if (now_ >= end_time) return false;
  }
  return true;
}

// The writes of one tick commit in the next, so a replaced coordinator usually loses some.
void SimulatedCluster::run_tick() {
  commit_writes();
  const double end_time = now_ + kTickSeconds;
  while (!events_.empty() && events_.begin()->first <= end_time) {
    const auto event = events_.extract(events_.begin());
    now_ = std::max(now_, event.key());
    event.mapped()();
    coordinator_->advance_state();
  }
  now_ = end_time;
  if (tick_count_++ % kTicksPerHeartbeat == 0) run_heartbeats();
  coordinator_->advance_state();
}

void SimulatedCluster::run_heartbeats() {
  for (auto& [address, node] : get_nodes()) {
    // A slowed node is always busy and gets little CPU time; the others wait for it.
    const double seconds = kTickSeconds * kTicksPerHeartbeat;
    node.load.set_uptime_seconds(node.load.uptime_seconds() + seconds);
    node.load.set_cpu_seconds(node.load.cpu_seconds() + seconds / 10);
    node.load.set_busy_slot_seconds(node.load.busy_slot_seconds() +
                                    std::min(seconds * node.slowdown / 10, seconds));
    if (!node.is_responsive() || node.are_heartbeats_delayed) continue;
    for (auto& [attempt_id, cpu_seconds] : node.cpu_seconds_by_attempt)
      cpu_seconds += seconds / node.slowdown;
    HeartbeatReply reply = send_heartbeat(make_heartbeat(node));
    node.needs_full_inventory = reply.needs_full_inventory();
    if (node.needs_full_inventory) reply = send_heartbeat(make_heartbeat(node));
    node.needs_full_inventory = reply.needs_full_inventory();
    for (const std::string& run_id : reply.ended_attempts()) node.outcomes_by_run.erase(run_id);
    if (reply.releases_partitions()) node.serving.Clear();
  }
}

void SimulatedCluster::commit_writes() {
  if (is_metadata_stalled_) return;
  for (const QueuedWrite& write : std::exchange(queued_writes_, {})) {
    if (write.on_confirmed) {
      write.on_confirmed();
    } else {
      EXPECT_EQ(store_->commit_transaction(write.transaction, {}).outcome, TransactionOutcome::kCommitted);
    }
  }
}

void SimulatedCluster::queue_transaction(Transaction transaction, std::string_view) {
  queued_writes_.push_back({std::move(transaction)});
}

void SimulatedCluster::confirm_writes(std::function<void()> on_confirmed) {
  queued_writes_.push_back({.on_confirmed = std::move(on_confirmed)});
}

void SimulatedCluster::send_command(const std::string& address, const NodeCommand& sent_command,
                                    double timeout_seconds, CommandCallback on_reply) {
  NodeCommand command = sent_commands.emplace_back(address, sent_command).second;
  if (command.has_run_task() && get_node(address).is_responsive())
    get_node(address).common_parts->try_complete_command(*command.mutable_run_task());
  if (command.has_delete_blobs()) check_deletion(command.delete_blobs());
  SimulatedNode& node = get_node(address);
  node.is_dead |= node.dies_before_loading && command.has_load_partitions();
  double seconds = node.is_dead ? 0 : get_command_seconds(node, command);
  if (node.is_silent) seconds = std::min(timeout_seconds, kSilenceTimeoutSeconds);
  if (!command.run_workers().graph_id().empty())
    node.cpu_seconds_by_attempt[command.run_workers().attempt_id()] = 0;
  // A command of a replaced coordinator still runs; only its answer is lost.
  events_.emplace(now_ + seconds, [this, address, command, on_reply = std::move(on_reply)] {
    finish_command(address, command, command.term().epoch() == term_.epoch() ? on_reply : [](auto&&...) {});
  });
}

void SimulatedCluster::finish_command(const std::string& address, const NodeCommand& command,
                                      const CommandCallback& on_reply) {
  SimulatedNode& node = get_node(address);
  node.cpu_seconds_by_attempt.erase(command.run_workers().attempt_id());
  if (!node.is_responsive() || node.info.incarnation() != command.incarnation()) {
    return on_reply(Error(ErrorCode::kUnavailable, "{} does not answer", address), {});
  }
  CommandReply reply;
  try {
    reply = execute_command(node, command);
  } catch (const Error& error) {
    reply.set_error_code(static_cast<uint32_t>(error.get_code()));
    reply.set_error_message(error.what());
  }
  on_reply(std::nullopt, std::move(reply));
}

void SimulatedCluster::check_deletion(const DeleteBlobsCommand& deletion) {
  for (const KeyValue& entry : read_prefix(kJobKeyPrefix)) {
    TaskCommit commit;
    if (entry.key.find("/task/") == std::string::npos || !commit.ParseFromString(entry.value)) continue;
    const std::string& id = commit.result().segment().id();
    EXPECT_EQ(std::ranges::count(deletion.blob_ids(), id), 0) << id << " is committed";
    EXPECT_EQ(std::ranges::count(deletion.job_ids(), id.substr(0, id.find('/'))), 0) << id << " is committed";
  }
}

ClientReply SimulatedCluster::call_coordinator(const ClientRequest& request) {
  const auto answer = std::make_shared<std::optional<std::pair<std::optional<Error>, ClientReply>>>();
  coordinator_->handle_request(request, [answer](std::optional<Error> error, ClientReply reply) {
    answer->emplace(std::move(error), std::move(reply));
  });
  coordinator_->advance_state();
  if (!run_until([&] { return answer->has_value(); }, kRequestTimeoutSeconds + request.wait_seconds())) {
    throw Error(ErrorCode::kUnavailable, "the coordinator does not answer");
  }
  if ((*answer)->first) throw Error(*(*answer)->first);
  return (*answer)->second;
}

}  // namespace roundtrip
