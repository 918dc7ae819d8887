#include "cluster/node/heartbeat_sender.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/event_queue.h"
#include "base/sleep.h"
#include "cluster/control_methods.h"

namespace roundtrip {
namespace {

constexpr double kInitialIntervalSeconds = 0.4;
constexpr double kLocatesPerInterval = 4;
constexpr std::chrono::milliseconds kLocateTimeout{500};
// Plus two intervals. A paused coordinator is replaced in about this time.
constexpr double kHeartbeatTimeoutSeconds = 0.8;
constexpr double kSecondsPerInventoryEntry = 2e-5;
constexpr double kLogSeconds = 10;

std::chrono::milliseconds to_milliseconds(double seconds) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(std::chrono::duration<double>(seconds));
}

}  // namespace

HeartbeatSender::HeartbeatSender(NodeServices& services, std::vector<std::string> seeds)
    : services_(services), seeds_(std::move(seeds)), interval_seconds_(kInitialIntervalSeconds) {
  std::ranges::sort(seeds_);
  seeds_.erase(std::ranges::unique(seeds_).begin(), seeds_.end());
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_heartbeats(stop_token); });
}

void HeartbeatSender::run_heartbeats(const std::stop_token& stop_token) {
  double log_time = get_monotonic_seconds() + kLogSeconds;
  do {
    try {
      const CoordinatorTerm term = locate_coordinator(stop_token);
      needs_full_inventory_ = true;
      do {
        send_heartbeat(term, stop_token);
        services_.term_guard.save_term();
        log_time = get_monotonic_seconds() + kLogSeconds;
      } while (needs_full_inventory_ || sleep_unless_stopped(to_milliseconds(interval_seconds_), stop_token));
    } catch (const Error& error) {
      if (stop_token.stop_requested()) return;
      services_.link.record_failure(error.what());
      if (const double now = get_monotonic_seconds(); now >= log_time) {
        spdlog::error("no_coordinator error=\"{}\"", error.what());
        log_time = now + kLogSeconds;
      }
    }
  } while (sleep_unless_stopped(to_milliseconds(interval_seconds_ / kLocatesPerInterval), stop_token));
}

CoordinatorTerm HeartbeatSender::locate_coordinator(const std::stop_token& stop_token) {
  using Answer = std::pair<std::optional<Error>, CoordinatorTerm>;
  const auto answers = std::make_shared<EventQueue<Answer>>();
  for (const std::string& seed : seeds_) {
    start_rpc(services_.transport, seed, kLocateMethod, EmptyMessage(), {kLocateTimeout, stop_token},
              [answers](std::optional<Error> error, CoordinatorTerm term) {
                answers->push_event({std::move(error), std::move(term)});
              });
  }
  std::vector<std::string> reasons;
  while (reasons.size() < seeds_.size()) {
    for (const auto& [error, term] : answers->pop_events(kLocateTimeout)) {
      try {
        if (error) throw *error;
        services_.accept_term(term);
        return term;
      } catch (const Error& reason) {
        reasons.emplace_back(reason.what());
      }
    }
  }
  throw Error(ErrorCode::kUnavailable, "{}", fmt::join(reasons, "; "));
}

InventoryUpdate HeartbeatSender::make_inventory_update() {
  InventoryUpdate update;
  update.set_sequence(++inventory_sequence_);
  update.set_is_full(needs_full_inventory_);
  if (needs_full_inventory_) inventory_.clear();
  const uint64_t version = services_.local_store.get_status().inventory_version;
  if (std::exchange(inventory_version_, version) == version && !needs_full_inventory_) return update;
  std::vector<std::string> inventory = services_.local_store.list_blobs();
  std::set_difference(inventory.begin(), inventory.end(), inventory_.begin(), inventory_.end(),
                      google::protobuf::RepeatedPtrFieldBackInserter(update.mutable_added()));
  std::set_difference(inventory_.begin(), inventory_.end(), inventory.begin(), inventory.end(),
                      google::protobuf::RepeatedPtrFieldBackInserter(update.mutable_removed()));
  inventory_ = std::move(inventory);
  return update;
}

void HeartbeatSender::send_heartbeat(const CoordinatorTerm& term, const std::stop_token& stop_token) {
  Heartbeat heartbeat;
  *heartbeat.mutable_info() = services_.info;
  *heartbeat.mutable_load() = services_.measure_load();
  *heartbeat.mutable_highest_term() = services_.term_guard.get_highest_term();
  *heartbeat.mutable_inventory() = make_inventory_update();
  const std::map<std::string, double> progress = services_.workers.get_progress_by_attempt();
  heartbeat.mutable_progress_by_attempt()->insert(progress.begin(), progress.end());
  *heartbeat.mutable_serving() = services_.partitions.get_state();
  heartbeat.set_membership_version(services_.link.get_membership_version(term.epoch()));

  const double timeout_seconds = kHeartbeatTimeoutSeconds + 2 * interval_seconds_ +
                                 kSecondsPerInventoryEntry * heartbeat.inventory().added_size();
  const HeartbeatReply reply = call_rpc(services_.transport, term.node(), kHeartbeatMethod, heartbeat,
                                        {to_milliseconds(timeout_seconds), stop_token});
  services_.accept_term(reply.term());
  if (reply.term().epoch() != term.epoch() || (reply.needs_full_inventory() && needs_full_inventory_)) {
    throw Error(ErrorCode::kUnavailable, "the coordinator at {} has changed", term.node());
  }
  interval_seconds_ = reply.interval_seconds();
  needs_full_inventory_ = reply.needs_full_inventory();
  if (needs_full_inventory_) return;
  services_.link.record_reply(reply);
  for (const std::string& attempt_id : reply.ended_attempts()) services_.workers.cancel_attempt(attempt_id);
  if (reply.releases_partitions())
    services_.partitions.release_unchanged_partitions(heartbeat.serving().change_count());
}

}  // namespace roundtrip
