#include "cluster/coordinator/membership/slow_node_detector.h"

#include <algorithm>

#include "base/median.h"

namespace roundtrip {
namespace {

constexpr size_t kNodeCountMin = 4;
constexpr double kWindowIntervals = 2.5;
// One window may show a single stall, so more than one must be slow.
constexpr double kSlowWindowCountMin = 1.9;
constexpr double kSlowBusyShareMin = 0.6;
// Even a slow node waits between short stages, which does not refute the earlier windows.
constexpr double kIdleWindowWeight = 0.25;
// If more nodes seem slow, they share an overloaded host, and further exclusions would only unbalance the
// work.
constexpr size_t kExcludedCountMax = 2;
constexpr size_t kExcludedNodeDivisor = 8;
constexpr double kSpareShareMin = 0.01;

struct Sample {
  NodeIndex node;
  double busy_share;  // of the time of the slots that its workers can use
  double speed;       // CPU seconds per busy second
};

}  // namespace

void SlowNodeDetector::update_spare_time_ratios() {
  std::vector<double> spare_shares;
  for (NodeIndex node = 0; node < hosts_.size(); ++node) {
    const Member& member = membership_[node];
    Host& host = hosts_[node];
    const double slot_seconds =
        (member.load.uptime_seconds() - host.load.uptime_seconds()) * member.get_info().thread_count();
    host.spare_time_ratio = 1;
    if (!member.is_up || host.load.uptime_seconds() == 0 || slot_seconds <= 0) continue;
    const double query_seconds = member.load.query_slot_seconds() - host.load.query_slot_seconds();
    spare_shares.push_back(host.spare_time_ratio =
                               std::clamp(1 - query_seconds / slot_seconds, kSpareShareMin, 1.0));
  }
  const double median_share = spare_shares.empty() ? 1 : find_median(spare_shares);
  for (Host& host : hosts_) host.spare_time_ratio = std::min(host.spare_time_ratio / median_share, 1.0);
}

std::optional<NodeIndex> SlowNodeDetector::find_slow_node(double now, double seconds_min,
                                                          double speed_ratio_max) {
  const double window_seconds = kWindowIntervals * membership_.get_heartbeat_interval_seconds();
  if (now < window_start_time_ + window_seconds) return std::nullopt;
  window_start_time_ = now;
  hosts_.resize(membership_.size());
  update_spare_time_ratios();
  std::vector<Sample> samples;
  size_t excluded_count = 0;
  for (NodeIndex node = 0; node < hosts_.size(); ++node) {
    const Member& member = membership_[node];
    excluded_count += member.is_excluded ? 1 : 0;
    const NodeLoad previous = std::exchange(hosts_[node].load, member.load);
    const double seconds = member.load.uptime_seconds() - previous.uptime_seconds();
    const double busy_seconds = member.load.busy_slot_seconds() - previous.busy_slot_seconds();
    const double cpu_seconds = member.load.cpu_seconds() - previous.cpu_seconds();
    if (!member.is_usable() || previous.uptime_seconds() == 0 || seconds <= 0 || busy_seconds <= 0) continue;
    const uint32_t slot_count = std::clamp(member.load.worker_count(), 1U, member.get_info().thread_count());
    samples.push_back({node, busy_seconds / seconds / slot_count, std::min(cpu_seconds / busy_seconds, 1.0)});
  }
  if (samples.size() < kNodeCountMin) return std::nullopt;

  std::ranges::sort(samples, {}, &Sample::speed);
  const double median_speed = samples[samples.size() / 2].speed;
  const double slow_speed_max = speed_ratio_max * median_speed;
  for (const Sample& sample : samples)
    hosts_[sample.node].speed_ratio = sample.speed < median_speed ? sample.speed / median_speed : 1;
  if (excluded_count >= std::max(kExcludedCountMax, hosts_.size() / kExcludedNodeDivisor))
    return std::nullopt;
  for (const Sample& sample : samples) {
    double& slow_seconds = hosts_[sample.node].slow_seconds;
    if (sample.busy_share < kSlowBusyShareMin) {
      slow_seconds = std::max(slow_seconds - kIdleWindowWeight * window_seconds, 0.0);
    } else {
      slow_seconds = sample.speed <= slow_speed_max ? slow_seconds + window_seconds : 0;
    }
    if (slow_seconds >= std::max(kSlowWindowCountMin * window_seconds, seconds_min)) {
      slow_seconds = 0;
      return sample.node;
    }
  }
  return std::nullopt;
}

}  // namespace roundtrip
