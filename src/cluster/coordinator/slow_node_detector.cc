#include "cluster/coordinator/slow_node_detector.h"

#include <algorithm>
#include <vector>

namespace roundtrip {
namespace {

constexpr size_t kNodeCountMin = 4;
constexpr double kWindowIntervals = 2.5;
constexpr unsigned kSlowWindowCountMin = 2;
constexpr double kSlowBusyShareMin = 0.6;
constexpr double kWaitingBusyShareMax = 0.4;
constexpr double kSlowSpeedRatioMax = 0.25;

struct Sample {
  NodeIndex node;
  double busy_share;  // of the time of the slots that its workers can use
  double speed;       // CPU seconds per busy second
};

double find_median(std::vector<Sample> samples, double Sample::* field) {
  const auto middle = samples.begin() + static_cast<ptrdiff_t>(samples.size() / 2);
  std::ranges::nth_element(samples, middle, {}, field);
  return (*middle).*field;
}

}  // namespace

SlowNodeDetector::SlowNodeDetector(const Membership& membership, std::span<const NodeIndex> worker_nodes,
                                   double now)
    : membership_(membership), window_start_time_(now) {
  for (const NodeIndex node : worker_nodes) {
    ++hosts_[node].worker_count;
    hosts_[node].load = membership[node].load;
  }
}

std::optional<NodeIndex> SlowNodeDetector::find_slow_node(double now) {
  if (now < window_start_time_ + kWindowIntervals * membership_.get_heartbeat_interval_seconds())
    return std::nullopt;
  window_start_time_ = now;
  std::vector<Sample> samples;
  for (auto& [node, host] : hosts_) {
    const NodeLoad& load = membership_[node].load;
    const NodeLoad previous = std::exchange(host.load, load);
    const double seconds = load.uptime_seconds() - previous.uptime_seconds();
    if (seconds <= 0) continue;
    const double busy_seconds = load.busy_slot_seconds() - previous.busy_slot_seconds();
    const double cpu_seconds = load.cpu_seconds() - previous.cpu_seconds();
    const uint32_t slot_count = std::min(host.worker_count, membership_[node].get_info().thread_count());
    samples.push_back({node, busy_seconds / seconds / slot_count,
                       cpu_seconds < busy_seconds ? cpu_seconds / busy_seconds : 1});
  }
  if (samples.size() < kNodeCountMin) return std::nullopt;

  const bool are_most_waiting = find_median(samples, &Sample::busy_share) <= kWaitingBusyShareMax;
  const double slow_speed_max = kSlowSpeedRatioMax * find_median(samples, &Sample::speed);
  for (const Sample& sample : samples) {
    unsigned& count = hosts_[sample.node].slow_window_count;
    count = are_most_waiting && sample.busy_share >= kSlowBusyShareMin && sample.speed <= slow_speed_max
                ? count + 1
                : 0;
    if (count >= kSlowWindowCountMin) return sample.node;
  }
  return std::nullopt;
}

}  // namespace roundtrip
