#include "cluster/coordinator/replication/liveness_probe.h"

namespace roundtrip {
namespace {

constexpr double kScanSeconds = 0.01;
// Between rounds while there are blobs, and no job sends commands.
constexpr double kIdleRoundSeconds = 10;
// However often clients ask.
constexpr double kPingsPerSecondMax = 1000;
// Longer than the heartbeats need to find a paused node, and with its part per node below a client's timeout.
constexpr double kRoundTimeoutSeconds = 3;
constexpr double kRoundTimeoutSecondsPerNode = 3 / kPingsPerSecondMax;

}  // namespace

uint64_t LivenessProbe::start_round() {
  round_start_time_ = context_.get_time_seconds();
  scan_time_ = 0;
  return ++round_count_;
}

void LivenessProbe::send_pings() {
  const double now = context_.get_time_seconds();
  if (now < scan_time_) return;
  const bool is_idle = context_.running_job == nullptr || context_.running_job->stall;
  if (is_idle && !context_.catalog.get_entries().empty() && now >= round_start_time_ + kIdleRoundSeconds)
    start_round();
  scan_time_ = now + kScanSeconds;
  const Membership& membership = context_.membership;
  nodes_.resize(membership.size());
  const double interval_seconds = static_cast<double>(membership.get_active_count()) / kPingsPerSecondMax;
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    const NodeState& state = nodes_[node];
    if (state.is_ping_in_flight || now < state.ping_time + interval_seconds) continue;
    const Member& member = membership[node];
    if (member.unreachable_time ? member.heartbeat_time > state.ping_time
                                : is_unconfirmed(node, round_count_))
      send_ping(node);
  }
}

void LivenessProbe::send_ping(NodeIndex node) {
  nodes_[node].is_ping_in_flight = true;
  nodes_[node].ping_time = context_.get_time_seconds();
  NodeCommand command;
  command.mutable_ping();
  const auto on_reply = [this, node, round = round_count_, session = context_.membership[node].session](
                            const std::optional<Error>& error, const CommandReply&) {
    NodeState& state = nodes_[node];
    state.is_ping_in_flight = false;
    Member& member = context_.membership[node];
    if (!error) {
      state.answered_round = round;
      state.answered_session = session;
      member.unreachable_time.reset();
    } else if (member.unreachable_time && context_.membership.has_recent_heartbeat(node)) {
      context_.membership.record_warning(node, fmt::format("it answers no call: {}", error->what()));
    }
  };
  context_.send_command(node, std::move(command), kCommandTimeoutSeconds, on_reply);
}

bool LivenessProbe::is_unconfirmed(NodeIndex node, uint64_t round) const {
  const Member& member = context_.membership[node];
  if (round == 0 || !member.is_up || member.record.is_decommissioned()) return false;
  return node >= nodes_.size() || nodes_[node].answered_round < round ||
         nodes_[node].answered_session != member.session;
}

bool LivenessProbe::has_unconfirmed_node(uint64_t round) const {
  for (NodeIndex node = 0; node < context_.membership.size(); ++node) {
    if (is_unconfirmed(node, round)) return true;
  }
  return false;
}

double LivenessProbe::get_round_timeout_seconds() const {
  return kRoundTimeoutSeconds +
         kRoundTimeoutSecondsPerNode * static_cast<double>(context_.membership.get_active_count());
}

}  // namespace roundtrip
