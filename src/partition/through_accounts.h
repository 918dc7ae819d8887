// With --through-accounts, the listed accounts get the lowest ranks. A cycle is found from its lowest rank,
// so the cycles with a listed account are exactly those of these start vertices, and the ranges end after
// them.
#pragma once

#include <vector>

#include "partition/partition.pb.h"
#include "partition/partition_task.h"
#include "pipeline/stage.h"

namespace roundtrip {

// Returns, by local index, whether the account is in PartitionParameters::through_accounts, or nothing if
// that is empty. The task's first input blob must then be the shard's accounts.
std::vector<bool> match_through_accounts(const PartitionTask& task, std::span<const uint32_t> out_degrees,
                                         ThroughMatches& matches);

// `results` are the ThroughMatches of all shards.
ThroughSummary summarize_through_matches(std::span<const std::string> accounts, const StageResults& results);

// Divides the listed start vertices evenly. The plan estimates no cycles.
SearchPlan plan_through_search(const ThroughSummary& summary, uint32_t range_count, uint32_t max_length);

}  // namespace roundtrip
