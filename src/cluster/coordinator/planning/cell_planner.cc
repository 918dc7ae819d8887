// A bipartite matching of partitions to workers, which grows by one augmenting path per worker. A host has
// the load 1 with CellHost::worker_count workers at the speed 1.
#include "cluster/coordinator/planning/cell_planner.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

namespace roundtrip {
namespace {

// No host of a plausible speed is limited by this load.
constexpr double kLoadMax = 64;
// Relative to the load with every partition on every host: above the first, replicas are added for the
// second.
constexpr double kToleratedLoadRatio = 1.15;
constexpr double kPlannedLoadRatio = 1.08;

uint32_t count_workers(const CellHost& host, double load) {
  return std::min(static_cast<uint32_t>(load * host.speed * host.worker_count),
                  host.worker_count + host.spare_worker_count);
}

// The workers of the nearest number of whole cells that the spare workers allow.
uint64_t count_cell_workers(uint32_t partition_count, std::span<const CellHost> hosts) {
  uint64_t count = 0;
  uint64_t spare_count = 0;
  for (const CellHost& host : hosts) {
    count += host.worker_count;
    spare_count += host.spare_worker_count;
  }
  count += std::min<uint64_t>(spare_count, partition_count) / 2;
  return count - count % partition_count;
}

// To within 1%, or kLoadMax if there is none.
double find_least_load(const std::function<bool(double)>& is_enough) {
  double high = kLoadMax;
  for (double low = 1 / kLoadMax; high > 1.01 * low;) {
    const double middle = std::sqrt(low * high);
    (is_enough(middle) ? high : low) = middle;
  }
  return high;
}

class WorkerMatching {
 public:
  WorkerMatching(uint32_t partition_count, std::span<const CellHost> hosts, double load)
      : hosts_(hosts), load_(load), replicas_(partition_count), workers_(hosts.size()) {
    for (uint32_t host = 0; host < hosts.size(); ++host) {
      for (const uint32_t partition : hosts[host].partitions) add_replica(host, partition);
    }
  }

  uint32_t count_free_workers(uint32_t host) const {
    return count_workers(hosts_[host], load_) - workers_[host].size();
  }

  // On all replicas of the partitions of `host`.
  uint32_t count_nearby_free_workers(uint32_t host) const {
    uint32_t count = 0;
    for (const uint32_t partition : hosts_[host].partitions) {
      for (const uint32_t replica : replicas_[partition]) count += count_free_workers(replica);
    }
    return count;
  }

  // If all replicas of `partition` are full, moves other partitions' workers to make room.
  bool try_add_worker(uint32_t partition) {
    if (try_use_free_worker(partition)) return true;
    struct Move {
      uint32_t host;          // that a partition's worker would leave
      uint32_t to_partition;  // which would then get it
    };
    std::map<uint32_t, Move> moves = {{partition, {}}};
    std::vector<uint32_t> queue = {partition};
    for (size_t index = 0; index < queue.size(); ++index) {
      if (try_use_free_worker(queue[index])) {
        for (uint32_t moved = queue[index]; moved != partition; moved = moves[moved].to_partition)
          *std::ranges::find(workers_[moves[moved].host], moved) = moves[moved].to_partition;
        return true;
      }
      for (const uint32_t host : replicas_[queue[index]]) {
        for (const uint32_t other : workers_[host]) {
          if (moves.try_emplace(other, host, queue[index]).second) queue.push_back(other);
        }
      }
    }
    return false;
  }

  void add_replica(uint32_t host, uint32_t partition) { replicas_[partition].push_back(host); }

  // Adds workers cell by cell, and returns for how many there was room.
  uint64_t add_workers(uint64_t count_max) {
    uint64_t count = 0;
    while (count < count_max && try_add_worker(count % replicas_.size())) ++count;
    return count;
  }

  std::vector<std::vector<uint32_t>> list_hosts() const {
    std::vector<std::vector<uint32_t>> hosts(replicas_.size());
    for (uint32_t host = 0; host < workers_.size(); ++host) {
      for (const uint32_t partition : workers_[host]) hosts[partition].push_back(host);
    }
    return hosts;
  }

 private:
  bool try_use_free_worker(uint32_t partition) {
    const auto get_worker_speed = [this](uint32_t host) {
      return count_free_workers(host) == 0 ? 0
                                           : hosts_[host].speed * hosts_[host].worker_count /
                                                 static_cast<double>(workers_[host].size() + 1);
    };
    const auto best = std::ranges::max_element(replicas_[partition], {}, get_worker_speed);
    if (best == replicas_[partition].end() || count_free_workers(*best) == 0) return false;
    workers_[*best].push_back(partition);
    return true;
  }

  std::span<const CellHost> hosts_;
  double load_;
  std::vector<std::vector<uint32_t>> replicas_;  // the hosts, by partition
  std::vector<std::vector<uint32_t>> workers_;   // their partitions, by host
};

double find_matching_load(uint32_t partition_count, std::span<const CellHost> hosts, uint64_t worker_count) {
  return find_least_load([&](double load) {
    return WorkerMatching(partition_count, hosts, load).add_workers(worker_count) == worker_count;
  });
}

}  // namespace

CellPlan plan_cells(uint32_t partition_count, std::span<const CellHost> hosts) {
  const size_t cell_count = WorkerMatching(partition_count, hosts, kLoadMax)
                                .add_workers(count_cell_workers(partition_count, hosts)) /
                            partition_count;
  const uint64_t worker_count = cell_count * partition_count;
  WorkerMatching matching(partition_count, hosts, find_matching_load(partition_count, hosts, worker_count));
  matching.add_workers(worker_count);
  return {cell_count, matching.list_hosts()};
}

void add_cell_replicas(uint32_t partition_count, std::span<CellHost> hosts,
                       const std::function<bool(uint32_t, uint32_t)>& has_room) {
  const uint64_t worker_count = count_cell_workers(partition_count, hosts);
  const double ideal_load = find_least_load([&](double load) {
    uint64_t count = 0;
    for (const CellHost& host : hosts) count += count_workers(host, load);
    return count >= worker_count;
  });
  if (WorkerMatching(partition_count, hosts, kToleratedLoadRatio * ideal_load).add_workers(worker_count) ==
      worker_count)
    return;
  WorkerMatching matching(partition_count, hosts, kPlannedLoadRatio * ideal_load);
  std::vector<uint32_t> unmatched;  // a partition for each worker that it lacks
  for (uint64_t worker = 0; worker < worker_count; ++worker) {
    if (!matching.try_add_worker(worker % partition_count)) unmatched.push_back(worker % partition_count);
  }
  for (const uint32_t partition : unmatched) {
    while (!matching.try_add_worker(partition)) {
      // A host can also take a worker if another replica takes one of its own.
      const auto count_usable_workers = [&](uint32_t host) {
        const uint32_t count = hosts[host].worker_count == 0 ? 0 : matching.count_nearby_free_workers(host);
        return count > 0 && has_room(host, partition) ? count : 0;
      };
      const size_t host =
          std::ranges::max(std::views::iota(size_t{0}, hosts.size()), {}, count_usable_workers);
      if (count_usable_workers(host) == 0) return;
      hosts[host].partitions.push_back(partition);
      matching.add_replica(host, partition);
    }
  }
}

}  // namespace roundtrip
