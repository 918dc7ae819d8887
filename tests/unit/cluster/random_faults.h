#pragma once

#include <random>

#include "unit/cluster/job_client.h"

namespace roundtrip {

inline void submit_seeded_job(JobClient& job, uint64_t seed) {
  job.spec.set_strategy(seed % 2 == 0 ? STRATEGY_JOIN : STRATEGY_DFS);
  job.spec.set_partition_count(1 + seed % 5);
  job.call_action(ACTION_SUBMIT);
}

// Faults that lose no data overlap freely; progress is required only after they end.
inline void inject_random_fault(SimulatedCluster& cluster, std::mt19937_64& random) {
  const auto pick_node = [&]() -> SimulatedNode& {
    return std::next(cluster.get_nodes().begin(),
                     static_cast<ptrdiff_t>(random() % cluster.get_nodes().size()))
        ->second;
  };
  SimulatedNode& node = pick_node();
  switch (random() % 10) {
    case 0:
      node.is_dead = true;
      break;
    case 1:
      node.is_silent = !node.is_silent;
      break;
    case 2:
      node.is_disk_full = !node.is_disk_full;
      break;
    case 3:
      if (const SimulatedNode& peer = pick_node(); &peer != &node) node.cut_peers.insert(peer.info.address());
      break;
    case 4:
      cluster.set_metadata_stalled(true);
      cluster.run_for(1);
      cluster.set_metadata_stalled(false);
      [[fallthrough]];
    case 5:
      cluster.replace_coordinator();
      break;
    default:
      cluster.restart_node(node.info.address());
  }
}

inline void remove_faults(SimulatedCluster& cluster) {
  for (auto& [address, node] : cluster.get_nodes()) {
    if (node.is_dead) cluster.restart_node(address);
    node.is_silent = node.is_disk_full = false;
    node.cut_peers.clear();
  }
}

}  // namespace roundtrip
