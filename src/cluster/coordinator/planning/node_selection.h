// Chooses the nodes for a job in a cluster of unequal nodes. A plan takes every node to be as small as the
// smallest, so a few small nodes can force many partitions, and much traffic, on all others. Pure.
#pragma once

#include <vector>

#include "cluster/coordinator/planning/planner.h"

namespace roundtrip {

// Returns the least NodeInfo::memory_bytes of a node that should work on the job, or 0 if all of `nodes`
// should. At least half of them remain.
uint64_t select_node_memory_bytes_min(const JobSpec& spec, uint64_t graph_bytes, uint64_t edge_count,
                                      std::vector<NodeInfo> nodes, double link_bytes_per_second);

}  // namespace roundtrip
