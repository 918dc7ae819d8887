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
constexpr double kLatencyWeight = 1.0 / 32;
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
                                                         bool accepts_avoided, double now) {
  const std::lock_guard lock(mutex_);
  if (partition_index >= replicas_by_partition_.size()) return std::nullopt;
  Replica last_resort = nullptr;
  for (const Replica replica : replicas_by_partition_[partition_index]) {
    if (std::ranges::find(tried_nodes, replica->first) != tried_nodes.end()) continue;
    if (now >= replica->second.avoid_end_time) return replica->first;
    if (last_resort == nullptr || replica->second.avoid_end_time < last_resort->second.avoid_end_time) {
      last_resort = replica;
    }
  }
  return accepts_avoided && last_resort != nullptr ? std::optional(last_resort->first) : std::nullopt;
}

void ReplicaRouter::record_answer(uint32_t partition_index, const std::string& node, double latency_seconds) {
  const std::lock_guard lock(mutex_);
  health_by_node_[node].avoid_seconds *= 1 - kAvoidanceDecayPerAnswer;
  const double difference = latency_seconds - mean_latency_seconds_;
  mean_latency_seconds_ += kLatencyWeight * difference;
  latency_deviation_seconds_ += kLatencyWeight * (std::abs(difference) - latency_deviation_seconds_);
  for (double* debt : {&hedge_debt_, &hedge_debt_by_partition_[partition_index]})
    *debt = std::max(*debt - kHedgesPerAnswer, 0.0);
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
