#include "cluster/coordinator/pipeline/bottleneck_detector.h"

#include <algorithm>

#include "base/median.h"

namespace roundtrip {
namespace {

constexpr double kDelaySecondsMin = 1;
// The delay must be this multiple of one node's share of the run's time. When all readers wait for each
// source in turn, every node is charged one such share.
constexpr double kDelayFactor = 4;
// Others wait for a node that sends this much more than the median because it has more chunks.
constexpr double kSentBytesRatioMax = 1.25;
// One late task may merely be large.
constexpr uint32_t kLateTaskCountMin = 2;
// If more than one node in this many is late, the stage's median is too low.
constexpr size_t kLateNodeDivisor = 8;
// The coordinator has not observed the rest of a longer interval.
constexpr double kIntervalSecondsMax = 0.5;

}  // namespace

double BottleneckDetector::get_sent_bytes(NodeIndex node) const {
  return static_cast<double>(membership_[node].load.sent_bytes()) -
         static_cast<double>(accounts_[node].start_sent_bytes);
}

void BottleneckDetector::charge_late_nodes(double seconds, double now) {
  std::map<NodeIndex, uint32_t> late_counts;
  for (const auto& [id, execution] : executions_.get_executions()) {
    if (stragglers_.is_late(execution, now)) ++late_counts[execution.node];
  }
  std::erase_if(late_counts, [this](const auto& entry) {
    return entry.second < std::max(kLateTaskCountMin, membership_[entry.first].get_info().thread_count() / 2);
  });
  if (late_counts.size() > accounts_.size() / kLateNodeDivisor) return;
  for (const auto& [node, count] : late_counts) accounts_[node].late_seconds += seconds;
}

std::optional<NodeIndex> BottleneckDetector::find_bottleneck(std::span<const StragglerDetector::Wait> waits,
                                                             double now, bool charges_late_tasks) {
  while (accounts_.size() < membership_.size())
    accounts_.push_back({membership_[accounts_.size()].load.sent_bytes()});
  const double seconds = std::min(now - std::exchange(check_time_, now), kIntervalSecondsMax);
  const auto reader_count =
      static_cast<double>(std::max(executions_.get_executions().size(), accounts_.size()));
  for (const StragglerDetector::Wait& wait : waits) {
    if (wait.is_for_transfer() && wait.report->lag_seconds() > 0)
      accounts_[wait.source].wait_seconds += seconds / reader_count;
  }
  if (charges_late_tasks) charge_late_nodes(seconds, now);

  std::vector<double> sent_bytes;
  for (NodeIndex node = 0; node < accounts_.size(); ++node) sent_bytes.push_back(get_sent_bytes(node));
  const double sent_bytes_max = kSentBytesRatioMax * find_median(sent_bytes);
  const double delay_seconds_min =
      std::max(kDelaySecondsMin, kDelayFactor * (now - start_time_) / static_cast<double>(accounts_.size()));
  for (NodeIndex node = 0; node < accounts_.size(); ++node) {
    Account& account = accounts_[node];
    // The waits for a node that has fallen silent say nothing about its speed after its return.
    if (!membership_[node].is_up) account.wait_seconds = account.late_seconds = 0;
    const bool is_responsive =
        now < membership_[node].heartbeat_time + membership_.get_heartbeat_interval_seconds();
    const double delay_seconds =
        account.late_seconds + (sent_bytes[node] <= sent_bytes_max ? account.wait_seconds : 0);
    if (is_responsive && delay_seconds >= delay_seconds_min && !std::exchange(account.is_reported, true))
      return node;
  }
  return std::nullopt;
}

}  // namespace roundtrip
