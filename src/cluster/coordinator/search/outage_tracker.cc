#include "cluster/coordinator/search/outage_tracker.h"

#include <utility>

namespace roundtrip {
namespace {

constexpr unsigned kLossesBeforeStall = 3;
constexpr double kRepeatedOutageSeconds = 600;

}  // namespace

// One outage ends many attempts, so only those count that started after the previous loss.
void OutageTracker::record_loss(const Attempt& attempt) {
  const double now = context_.get_time_seconds();
  const NodeIndex node = attempt.get_failure()->node;
  if (attempt.get_start_time() >= counted_loss_time_) {
    counted_loss_time_ = now;
    last_node_ = node;
    ++consecutive_loss_count_;
  }
  double& outage_time = outage_times_.try_emplace(node, -INFINITY).first->second;
  if (attempt.get_start_time() <= outage_time) return;
  const bool is_repeated = now < std::exchange(outage_time, now) + kRepeatedOutageSeconds;
  // The loss of a single worker discards no work of other nodes.
  if (is_repeated && attempt.get_worker_nodes().size() > 1 &&
      context_.optional_exclusions.try_exclude_node(node, OptionalExclusions::Duration::kUntilStable,
                                                    "it went down repeatedly during the search")) {
    consecutive_loss_count_ = 0;
  }
}

std::optional<Stall> OutageTracker::make_stall() const {
  if (consecutive_loss_count_ < kLossesBeforeStall) return std::nullopt;
  return make_node_stall(context_.membership, ErrorCode::kUnavailable,
                         fmt::format("retrying after {} attempts in a row lost a node, the last one node {}",
                                     consecutive_loss_count_, context_.membership[last_node_].get_address()));
}

}  // namespace roundtrip
