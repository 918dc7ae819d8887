// Chooses between fetching rows (join) and sending frontiers and paths (dfs). See journal/message-search.md.
#pragma once

#include "cluster/coordinator/planning/planner.h"
#include "cluster/coordinator/state/job.h"

namespace roundtrip {

// `link_bytes_per_second` is that of one node, and infinite if all nodes have one host.
StrategyChoice select_strategy(const JobSpec& spec, const PartitionResult& graph, const ClusterShape& cluster,
                               double link_bytes_per_second);

// `has_one_host` means that no byte crosses a link.
// Completes `part`, the uncommitted result of the job's partition phase: chooses the strategy unless the job
// names one, and sizes the ranges for it.
void plan_strategy(const Job& job, ClusterShape cluster, bool has_one_host, JobCheckpoint& part);

}  // namespace roundtrip
