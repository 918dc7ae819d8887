#pragma once

#include <span>
#include <vector>

#include "cluster/coordinator/state/membership.h"

namespace roundtrip {

// Returns the shard indexes of each worker. Their counts differ by at most one, and within that limit as many
// shards as possible go to a node that holds them, because the whole group waits for a remote read.
std::vector<std::vector<uint32_t>> assign_shards(std::span<const std::vector<NodeIndex>> holders_by_shard,
                                                 std::span<const NodeIndex> worker_nodes);

}  // namespace roundtrip
