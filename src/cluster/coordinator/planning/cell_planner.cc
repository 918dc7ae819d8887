// A bipartite matching of partitions to workers, which grows by one augmenting path per worker.
#include "cluster/coordinator/planning/cell_planner.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace roundtrip {
namespace {

class WorkerMatching {
 public:
  WorkerMatching(uint32_t partition_count, std::span<const CellHost> hosts)
      : hosts_(hosts), replicas_(partition_count), workers_(hosts.size()) {
    for (uint32_t host = 0; host < hosts.size(); ++host) {
      for (const uint32_t partition : hosts[host].partitions) add_replica(host, partition);
    }
  }

  uint32_t count_free_workers(uint32_t host) const {
    return hosts_[host].worker_count - workers_[host].size();
  }

  // If all replicas of `partition` are full, moves other partitions' workers to make room.
  bool try_add_worker(uint32_t partition) {
    struct Move {
      uint32_t host;          // that a partition's worker would leave
      uint32_t to_partition;  // which would then get it
    };
    std::map<uint32_t, Move> moves = {{partition, {}}};
    std::vector<uint32_t> queue = {partition};
    for (size_t index = 0; index < queue.size(); ++index) {
      const std::vector<uint32_t>& replicas = replicas_[queue[index]];
      const auto best =
          std::ranges::max_element(replicas, {}, [this](uint32_t host) { return count_free_workers(host); });
      if (best != replicas.end() && count_free_workers(*best) > 0) {
        workers_[*best].push_back(queue[index]);
        for (uint32_t moved = queue[index]; moved != partition; moved = moves[moved].to_partition)
          *std::ranges::find(workers_[moves[moved].host], moved) = moves[moved].to_partition;
        return true;
      }
      for (const uint32_t host : replicas) {
        for (const uint32_t other : workers_[host]) {
          if (moves.try_emplace(other, host, queue[index]).second) queue.push_back(other);
        }
      }
    }
    return false;
  }

  void add_replica(uint32_t host, uint32_t partition) { replicas_[partition].push_back(host); }

  std::vector<Cell> list_cells(size_t cell_count) const {
    std::vector<Cell> cells(cell_count, Cell(replicas_.size()));
    std::vector<size_t> used_counts(replicas_.size());
    for (uint32_t host = 0; host < workers_.size(); ++host) {
      for (const uint32_t partition : workers_[host]) {
        if (used_counts[partition] < cell_count) cells[used_counts[partition]++][partition] = host;
      }
    }
    return cells;
  }

 private:
  std::span<const CellHost> hosts_;
  std::vector<std::vector<uint32_t>> replicas_;  // the hosts, by partition
  std::vector<std::vector<uint32_t>> workers_;   // their partitions, by host
};

}  // namespace

std::vector<Cell> plan_cells(uint32_t partition_count, std::span<const CellHost> hosts) {
  WorkerMatching matching(partition_count, hosts);
  size_t worker_count = 0;
  while (matching.try_add_worker(worker_count % partition_count)) ++worker_count;
  return matching.list_cells(worker_count / partition_count);
}

void add_cell_replicas(uint32_t partition_count, std::span<CellHost> hosts,
                       const std::function<bool(uint32_t, uint32_t)>& has_room) {
  uint64_t worker_count = 0;
  for (const CellHost& host : hosts) worker_count += host.worker_count;
  WorkerMatching matching(partition_count, hosts);
  std::vector<uint32_t> unmatched;  // a partition for each worker that it lacks
  for (uint64_t worker = 0; worker < worker_count - worker_count % partition_count; ++worker) {
    if (!matching.try_add_worker(worker % partition_count)) unmatched.push_back(worker % partition_count);
  }
  for (const uint32_t partition : unmatched) {
    while (!matching.try_add_worker(partition)) {
      const auto count_usable_workers = [&](uint32_t host) {
        return matching.count_free_workers(host) > 0 && has_room(host, partition)
                   ? matching.count_free_workers(host)
                   : 0;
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
