#include "cluster/coordinator/phases/retry_policy.h"

#include <algorithm>
#include <cmath>

#include "cluster/coordinator/planning/placement.h"

namespace roundtrip {
namespace {

constexpr double kBackoffSecondsMin = 0.05;
constexpr double kBackoffSecondsMax = 3;
constexpr unsigned kFailuresBeforeStall = 3;
// Internal errors and corrupt data fail the job after this many in a row.
constexpr unsigned kDefectCountMax = 8;
constexpr double kFailedNodeExclusionSeconds = 0.25;
constexpr double kFullDiskExclusionSeconds = 1;
constexpr double kCutExclusionSeconds = 10;
constexpr unsigned kFailuresBeforeExclusion = 2;
constexpr double kBrokenNodeExclusionSeconds = 10;
constexpr double kProbeCommandTimeoutSeconds = 4;

}  // namespace

void RetryPolicy::record_failure(const AttemptFailure& failure, const std::vector<NodeIndex>& group,
                                 const std::set<NodeIndex>& blob_holders) {
  Membership& membership = context_.membership;
  const Error& error = failure.error;
  switch (error.get_code()) {
    case ErrorCode::kInvalidInput:
      throw error;
    case ErrorCode::kOutOfMemory:
      // The work may fit on nodes that have returned meanwhile, but a large cluster changes during every
      // attempt.
      if (failure.has_same_nodes ||
          (failure_count_ >= kFailuresBeforeStall && last_error_->get_code() == ErrorCode::kOutOfMemory))
        throw error;
      break;
    case ErrorCode::kDiskFull:
      membership.set_disk_shortage(true);
      // The full disk may be another holder's, and the job needs the nodes with the most space.
      if (membership[failure.node].load.available_disk_bytes() <
          Placement(membership, context_.copy_count).compute_blob_bytes_max()) {
        membership.exclude_node(failure.node, kFullDiskExclusionSeconds, error.what());
      } else {
        membership.record_warning(failure.node, error.what());
      }
      break;
    case ErrorCode::kUnavailable:
    case ErrorCode::kAborted:
      if (failure.is_node_lost) break;
      if (group.size() == 1 && blob_holders.empty()) {
        membership.exclude_node(failure.node, kFailedNodeExclusionSeconds, error.what());
      } else if (pending_probe_count_ == 0) {
        start_probes({group.begin(), group.end()}, blob_holders);
      }
      break;
    default:
      // One fault of a node fails all attempts that are running on it, so they count once.
      if (failure.start_time < defect_time_by_node_[failure.node]) break;
      defect_time_by_node_[failure.node] = context_.get_time_seconds();
      if (++defect_count_ >= kDefectCountMax) throw error;
  }
  // The network does not explain a failure that one node keeps causing; its disk may be broken.
  const bool is_own_failure = !failure.is_node_lost && error.get_code() != ErrorCode::kAborted &&
                              error.get_code() != ErrorCode::kDiskFull &&
                              error.get_code() != ErrorCode::kOutOfMemory;
  if (is_own_failure && context_.get_time_seconds() >= retry_time_ &&
      ++failure_count_by_node_[failure.node] >= kFailuresBeforeExclusion) {
    membership.exclude_node(failure.node, kBrokenNodeExclusionSeconds, error.what());
  }
  last_error_ = error;
  // Attempts that were already running when the backoff began do not lengthen it.
  const double now = context_.get_time_seconds();
  if (now < retry_time_) return;
  // The next attempt runs without a lost node, so waiting would only bring the next loss closer.
  retry_time_ = now + std::min(kBackoffSecondsMin * (std::exp2(failure_count_++) - 1),
                               failure.is_node_lost ? kBackoffSecondsMin : kBackoffSecondsMax);
}

void RetryPolicy::record_success(const std::vector<NodeIndex>& group) {
  for (const NodeIndex node : group) failure_count_by_node_.erase(node);
  last_error_.reset();
  failure_count_ = 0;
  defect_count_ = 0;
  retry_time_ = 0;
}

bool RetryPolicy::can_retry() const {
  return pending_probe_count_ == 0 && context_.get_time_seconds() >= retry_time_;
}

std::optional<Stall> RetryPolicy::make_stall() const {
  if (!last_error_) return std::nullopt;
  const ErrorCode code = last_error_->get_code();
  const bool needs_operator = code == ErrorCode::kDiskFull || code == ErrorCode::kOutOfMemory;
  if (!needs_operator && failure_count_ < kFailuresBeforeStall) return std::nullopt;
  return make_node_stall(context_.membership, code, fmt::format("retrying after: {}", last_error_->what()));
}

void RetryPolicy::start_probes(const std::set<NodeIndex>& sources, const std::set<NodeIndex>& targets) {
  const Membership& membership = context_.membership;
  std::set<NodeIndex> peers = targets;
  peers.insert(sources.begin(), sources.end());
  NodeCommand command;
  for (const NodeIndex peer : peers) {
    if (membership[peer].is_up) command.mutable_probe_peers()->add_values(membership[peer].get_address());
  }
  for (const NodeIndex node : sources) {
    if (!membership[node].is_up) continue;
    ++pending_probe_count_;
    context_.send_command(
        node, command, kProbeCommandTimeoutSeconds,
        guard_.wrap_callback([this, node](const std::optional<Error>&, const CommandReply& reply) {
          for (const std::string& address : reply.unreachable_peers()) {
            const NodeIndex peer = context_.membership.find_or_add_node(address);
            cut_peers_[node].insert(peer);
            cut_peers_[peer].insert(node);
          }
          if (--pending_probe_count_ == 0) exclude_cut_nodes();
        }));
  }
}

// A greedy vertex cover of the cut pairs.
void RetryPolicy::exclude_cut_nodes() {
  Membership& membership = context_.membership;
  while (!cut_peers_.empty()) {
    // Nodes that get no work anyway cover their pairs first.
    const NodeIndex node = std::ranges::max_element(cut_peers_, {}, [&](const auto& entry) {
                             return std::pair(!membership[entry.first].is_usable(), entry.second.size());
                           })->first;
    const std::set<NodeIndex> peers = std::move(cut_peers_.extract(node).mapped());
    if (peers.empty()) continue;
    for (const NodeIndex peer : peers) {
      if (peer != node) cut_peers_[peer].erase(node);
    }
    membership.exclude_node(node, kCutExclusionSeconds,
                            fmt::format("no connection with {}", membership[*peers.begin()].get_address()));
  }
}

}  // namespace roundtrip
