// What a job that has run out of memory needs.
#pragma once

#include "cluster/coordinator/planning/planner.h"
#include "cluster/records.pb.h"

namespace roundtrip {

// False if the SCC phase has shown that the ranked graph cannot fit, however the input is sharded.
bool may_search_fit(const JobCheckpoint& checkpoint, const ClusterShape& cluster);

// A value of --node-memory with which all phases fit, with one shard per node. Quantities that no phase has
// measured yet are replaced by upper estimates.
uint64_t find_sufficient_node_memory_bytes(const JobCheckpoint& checkpoint, const ClusterShape& cluster);

}  // namespace roundtrip
