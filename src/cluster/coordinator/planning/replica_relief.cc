#include "cluster/coordinator/planning/replica_relief.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>

namespace roundtrip {
namespace {

constexpr int kDivisionRoundCount = 32;
// Speeds up the convergence of the division, which oscillates from an exponent of 2 on.
constexpr double kDivisionExponent = 1.5;
constexpr double kTimeRatioMin = 1e-3;
// A host gives relief only if its partitions would then end this much earlier than the slow one does now.
constexpr double kDonorTimeRatioMax = 0.92;
// A partition gives up a replica only if it can spare this many times its capacity. With less, replicas would
// move back and forth.
constexpr double kMovedCapacityFactor = 1.2;
// A partition gives up no replica if it would keep fewer.
constexpr uint32_t kReplicaCountMin = 2;
// The replicas that one call of add_relief_replicas adds to one partition. All of them load their pieces from
// the same few nodes.
constexpr uint32_t kAddedReplicaCountMax = 2;

struct PartitionState {
  double capacity = 0;
  uint32_t replica_count = 0;
  // Its remaining time relative to that of a perfectly balanced search; 0 if it has no replica.
  double time_ratio = 0;
};

std::vector<PartitionState> describe_partitions(std::span<const PartitionDemand> partitions,
                                                std::span<const ReliefHost> hosts,
                                                const std::vector<std::vector<double>>& capacities) {
  std::vector<PartitionState> states(partitions.size());
  double total_capacity = 0;
  for (size_t host = 0; host < hosts.size(); ++host) {
    for (size_t index = 0; index < capacities[host].size(); ++index) {
      PartitionState& state = states[hosts[host].partitions[index]];
      state.capacity += capacities[host][index];
      ++state.replica_count;
      total_capacity += capacities[host][index];
    }
  }
  for (size_t partition = 0; partition < states.size(); ++partition) {
    PartitionState& state = states[partition];
    if (state.capacity > 0)
      state.time_ratio =
          std::max(partitions[partition].work_share * total_capacity / state.capacity, kTimeRatioMin);
  }
  return states;
}

// Changes the best host for a further replica of `partition`. Returns false if there is none.
bool try_add_replica(uint32_t partition, std::span<const PartitionDemand> partitions,
                     std::span<const PartitionState> states, std::span<ReliefHost> hosts,
                     const std::function<bool(size_t, std::span<const uint32_t>)>& has_room) {
  std::optional<size_t> best_index;
  ReliefHost best_host;
  double best_capacity = 0;
  const double donor_ratio_max = kDonorTimeRatioMax * states[partition].time_ratio;
  for (size_t index = 0; index < hosts.size(); ++index) {
    const std::vector<uint32_t>& held = hosts[index].partitions;
    if (hosts[index].has_extra_replica || held.empty() || std::ranges::count(held, partition) > 0) continue;
    const uint32_t donor = held.back();
    const double spare_capacity = states[donor].capacity * (1 - states[donor].time_ratio / donor_ratio_max);
    // Of two hosts of one partition, the faster loads sooner.
    const double capacity = spare_capacity * hosts[index].capacity;
    if (capacity <= best_capacity) continue;
    ReliefHost host = hosts[index];
    host.partitions.push_back(partition);
    host.has_extra_replica = has_room(index, host.partitions);
    if (!host.has_extra_replica) {
      std::erase(host.partitions, donor);
      if (spare_capacity < kMovedCapacityFactor * host.capacity || !partitions[donor].is_loadable ||
          states[donor].replica_count <= std::max(states[partition].replica_count, kReplicaCountMin) ||
          !has_room(index, host.partitions)) {
        continue;
      }
    }
    best_index = index;
    best_host = std::move(host);
    best_capacity = capacity;
  }
  if (best_index) hosts[*best_index] = std::move(best_host);
  return best_index.has_value();
}

}  // namespace

// In each round, every host shifts capacity to those of its partitions that would end last.
std::vector<std::vector<double>> divide_host_capacities(std::span<const PartitionDemand> partitions,
                                                        std::span<const ReliefHost> hosts) {
  std::vector<std::vector<double>> capacities;
  for (const ReliefHost& host : hosts) {
    capacities.emplace_back(host.partitions.size(),
                            host.capacity / static_cast<double>(std::max<size_t>(host.partitions.size(), 1)));
  }
  for (int round = 0; round < kDivisionRoundCount; ++round) {
    const std::vector<PartitionState> states = describe_partitions(partitions, hosts, capacities);
    for (size_t host = 0; host < hosts.size(); ++host) {
      std::vector<double>& parts = capacities[host];
      if (parts.size() < 2) continue;
      for (size_t index = 0; index < parts.size(); ++index) {
        parts[index] *= std::pow(states[hosts[host].partitions[index]].time_ratio, kDivisionExponent);
      }
      const double factor = hosts[host].capacity / std::reduce(parts.begin(), parts.end());
      for (double& part : parts) part *= factor;
    }
  }
  return capacities;
}

std::vector<double> estimate_time_ratios(std::span<const PartitionDemand> partitions,
                                         std::span<const ReliefHost> hosts) {
  std::vector<double> ratios;
  for (const PartitionState& state :
       describe_partitions(partitions, hosts, divide_host_capacities(partitions, hosts)))
    ratios.push_back(state.time_ratio);
  return ratios;
}

void add_relief_replicas(std::span<const PartitionDemand> partitions, double time_ratio_max,
                         std::span<ReliefHost> hosts,
                         const std::function<bool(size_t, std::span<const uint32_t>)>& has_room) {
  std::vector<uint32_t> added_counts(partitions.size());
  std::vector<PartitionState> states;
  for (bool has_changed = true;;) {
    if (has_changed)
      states = describe_partitions(partitions, hosts, divide_host_capacities(partitions, hosts));
    std::optional<uint32_t> slowest;
    for (uint32_t partition = 0; partition < partitions.size(); ++partition) {
      if (partitions[partition].is_loadable && added_counts[partition] < kAddedReplicaCountMax &&
          states[partition].time_ratio > (slowest ? states[*slowest].time_ratio : time_ratio_max)) {
        slowest = partition;
      }
    }
    if (!slowest) return;
    has_changed = try_add_replica(*slowest, partitions, states, hosts, has_room);
    added_counts[*slowest] += has_changed ? 1 : kAddedReplicaCountMax;
  }
}

}  // namespace roundtrip
