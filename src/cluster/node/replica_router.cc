#include "cluster/node/replica_router.h"

#include <algorithm>
#include <cmath>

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

}  // namespace

void ReplicaRouter::set_routes(const PartitionRoutes& routes) {
  const auto own_index =
      static_cast<uint32_t>(std::ranges::find(routes.nodes(), own_address_) - routes.nodes().begin());
  size_t cell = 0;
  for (const PartitionRoutes::Replicas& replicas : routes.partitions()) {
    const auto position = std::ranges::find(replicas.node_indexes(), own_index);
    if (position != replicas.node_indexes().end()) cell = position - replicas.node_indexes().begin();
  }
  const std::lock_guard lock(mutex_);
  replicas_by_partition_.clear();
  for (const PartitionRoutes::Replicas& replicas : routes.partitions()) {
    std::vector<Replica>& order = replicas_by_partition_.emplace_back();
    for (const uint32_t index : replicas.node_indexes()) {
      if (index == own_index || index >= static_cast<uint32_t>(routes.nodes_size())) continue;
      order.push_back(&*health_by_node_.try_emplace(routes.nodes(static_cast<int>(index))).first);
    }
    if (order.size() < 2) continue;
    // The members of a cell that lacks this partition, or whose replica fails, spread over the other
    // replicas.
    std::ranges::rotate(
        order, order.begin() + static_cast<ptrdiff_t>(cell < order.size() ? cell : own_index % order.size()));
    std::rotate(order.begin() + 1, order.begin() + 1 + static_cast<ptrdiff_t>(own_index % (order.size() - 1)),
                order.end());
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
