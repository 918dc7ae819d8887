// Starts and stops a cluster of processes on this machine.
#pragma once

#include "cli/local/cluster_layout.h"

namespace roundtrip {

inline constexpr unsigned kLocalNodeCountMax = 4096;

// What is unspecified keeps its stored value or, at the first start, is derived from the machine.
struct LaunchOptions {
  unsigned node_count = 0;
  NodeResources resources;
  // The kernel kills the nodes when the calling thread exits.
  bool is_attached = false;
};

// Starts the nodes that have no process, and returns when every node that is not paused is ready.
void start_local_cluster(const std::filesystem::path& directory, const LaunchOptions& options);

// Returns the number of nodes that were running. Works also after `directory` has been deleted.
size_t stop_local_cluster(const std::filesystem::path& directory);

}  // namespace roundtrip
