#include "cluster/node/partitions/replica_router.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace roundtrip {
namespace {

constexpr double kAvoidSecondsMin = 0.1;
constexpr double kAvoidSecondsMax = 3;
// A throttled node answers some queries quickly, so one answer shortens its avoidance time only by this
// share.
constexpr double kAvoidanceDecayPerAnswer = 0.1;
constexpr size_t kPeerCountPreferred = 10;
constexpr double kLatencyWeight = 1.0 / 32;
// A replica is slow for this long once the moving average of its latency ratios exceeds the threshold.
constexpr double kSlowSeconds = 2;
constexpr double kSlowLatencyRatio = 2.5;
// A single stall does not make a replica slow.
constexpr double kLatencyRatioMax = 10;
constexpr double kHedgeDelaySecondsMin = 0.02;
constexpr double kHedgeDeviationCount = 5;
constexpr double kHedgesPerAnswer = 0.03;
constexpr double kHedgeBurstMax = 16;
constexpr double kGoldenRatio = std::numbers::phi;

struct Interval {
  double begin;
  double width;
};

// Pairs each node index with its part of [0, 1).
std::vector<std::pair<uint32_t, Interval>> list_intervals(const PartitionRoutes::Replicas& replicas) {
  const double weight_sum = std::reduce(replicas.weights().begin(), replicas.weights().end(), 0.0);
  const bool has_weights = weight_sum > 0 && replicas.weights_size() == replicas.node_indexes_size();
  std::vector<std::pair<uint32_t, Interval>> intervals;
  double begin = 0;
  for (int position = 0; position < replicas.node_indexes_size(); ++position) {
    const double width =
        has_weights ? replicas.weights(position) / weight_sum : 1.0 / replicas.node_indexes_size();
    intervals.emplace_back(replicas.node_indexes(position), Interval{begin, width});
    begin += width;
  }
  return intervals;
}

}  // namespace

void ReplicaRouter::set_routes(const PartitionRoutes& routes) {
  const auto own_index =
      static_cast<uint32_t>(std::ranges::find(routes.nodes(), own_address_) - routes.nodes().begin());
  // A replica of weight 0 has no cell, and a node that the routes lack is in the first.
  Interval own_interval{0, own_index < static_cast<uint32_t>(routes.nodes_size()) ? 1.0 : 0.0};
  double phase = own_index * kGoldenRatio;
  for (int partition = 0; partition < routes.partitions_size(); ++partition) {
    for (const auto& [index, interval] : list_intervals(routes.partitions(partition))) {
      if (index != own_index || interval.width == 0) continue;
      own_interval = interval;
      phase = partition * kGoldenRatio;
    }
  }
  const std::lock_guard lock(mutex_);
  replicas_by_partition_.clear();
  for (const PartitionRoutes::Replicas& replicas : routes.partitions()) {
    // The points of all nodes are spread evenly over the intervals of each partition.
    phase += kGoldenRatio;
    const double point =
        own_interval.begin + own_interval.width * std::lerp(0.01, 0.99, phase - std::floor(phase));
    auto intervals = list_intervals(replicas);
    std::erase_if(intervals, [&](const auto& entry) {
      return entry.first == own_index || entry.first >= static_cast<uint32_t>(routes.nodes_size());
    });
    std::ranges::rotate(intervals, std::ranges::find_if(intervals, [&](const auto& entry) {
                          return point < entry.second.begin + entry.second.width;
                        }));
    // The members of a cell whose replica fails spread over the other replicas.
    if (intervals.size() > 1) {
      std::rotate(intervals.begin() + 1,
                  intervals.begin() + 1 + static_cast<ptrdiff_t>(own_index % (intervals.size() - 1)),
                  intervals.end());
    }
    std::ranges::stable_partition(intervals, [](const auto& entry) { return entry.second.width > 0; });
    std::vector<Replica>& order = replicas_by_partition_.emplace_back();
    for (const auto& [index, interval] : intervals)
      order.push_back(&*health_by_node_.try_emplace(routes.nodes(static_cast<int>(index))).first);
  }
}

std::optional<std::string> ReplicaRouter::select_replica(uint32_t partition_index,
                                                         std::span<const std::string> tried_nodes,
                                                         bool accepts_avoided, double now,
                                                         bool uses_all_replicas) {
  const std::lock_guard lock(mutex_);
  if (partition_index >= replicas_by_partition_.size()) return std::nullopt;
  const auto get_penalty = [&](Replica replica) {
    const Health& health = replica->second;
    return std::tuple(std::max(health.avoid_end_time, now), now < health.slow_end_time,
                      health.outstanding_bytes, uses_all_replicas ? health.answer_time : 0);
  };
  Replica best = nullptr;
  size_t peer_count = 0;
  for (const Replica replica : replicas_by_partition_[partition_index]) {
    if (std::ranges::find(tried_nodes, replica->first) != tried_nodes.end()) continue;
    if (best == nullptr || get_penalty(replica) < get_penalty(best)) best = replica;
    if (now >= std::max(replica->second.avoid_end_time, replica->second.slow_end_time))
      peer_count += replicas_by_partition_.size() - 1;
    if (peer_count >= kPeerCountPreferred && !uses_all_replicas) break;
  }
  if (best == nullptr || (!accepts_avoided && now < best->second.avoid_end_time)) return std::nullopt;
  return best->first;
}

void ReplicaRouter::add_outstanding_bytes(const std::string& node, ptrdiff_t byte_count) {
  const std::lock_guard lock(mutex_);
  health_by_node_[node].outstanding_bytes += byte_count;
}

void ReplicaRouter::record_answer(uint32_t partition_index, const std::string& node, double latency_seconds,
                                  double now) {
  const std::lock_guard lock(mutex_);
  Health& health = health_by_node_[node];
  health.answer_time = now;
  health.avoid_seconds *= 1 - kAvoidanceDecayPerAnswer;
  const double difference = latency_seconds - mean_latency_seconds_;
  mean_latency_seconds_ += kLatencyWeight * difference;
  latency_deviation_seconds_ += kLatencyWeight * (std::abs(difference) - latency_deviation_seconds_);
  for (double* debt : {&hedge_debt_, &hedge_debt_by_partition_[partition_index]})
    *debt = std::max(*debt - kHedgesPerAnswer, 0.0);
}

void ReplicaRouter::record_latency_ratio(const std::string& node, double latency_ratio, double now) {
  const std::lock_guard lock(mutex_);
  Health& health = health_by_node_[node];
  health.mean_latency_ratio +=
      kLatencyWeight * (std::min(latency_ratio, kLatencyRatioMax) - health.mean_latency_ratio);
  if (health.mean_latency_ratio < kSlowLatencyRatio) return;
  health.mean_latency_ratio = 1;
  health.slow_end_time = now + kSlowSeconds;
}

double ReplicaRouter::get_answer_time(const std::string& node) {
  const std::lock_guard lock(mutex_);
  return health_by_node_[node].answer_time;
}

void ReplicaRouter::avoid_replica(const std::string& node, double now) {
  const std::lock_guard lock(mutex_);
  Health& health = health_by_node_[node];
  if (now < health.avoid_end_time) return;
  health.avoid_seconds = std::clamp(2 * health.avoid_seconds, kAvoidSecondsMin, kAvoidSecondsMax);
  health.avoid_end_time = now + health.avoid_seconds;
}

double ReplicaRouter::get_hedge_delay_seconds() const {
  const std::lock_guard lock(mutex_);
  return std::max(kHedgeDelaySecondsMin,
                  mean_latency_seconds_ + kHedgeDeviationCount * latency_deviation_seconds_);
}

bool ReplicaRouter::try_spend_hedge(uint32_t partition_index) {
  const std::lock_guard lock(mutex_);
  double& partition_debt = hedge_debt_by_partition_[partition_index];
  if (std::max(hedge_debt_, partition_debt) + 1 > kHedgeBurstMax) return false;
  ++hedge_debt_;
  ++partition_debt;
  return true;
}

}  // namespace roundtrip
