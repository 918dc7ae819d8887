// Ranks vertices by descending in-degree times out-degree. Within a bucket of similar small products they are
// ordered by their degrees, so that consecutive rows have similar lengths (graph/row_table.h). Ties go by
// shard and then by local index. Without GraphLayout::groups_degrees the order is that of version 0.1.0: by
// the product alone, rounded to 24 significant bits, and within a shard by the hash of the account.
//
// The vertices are divided into sequences, each of which one task orders: the partitions with
// GraphLayout::follows_communities, and otherwise intervals of products. Only counts travel, never vertices:
// a shard reports how many vertices of each order key it has, and learns the position of the first.
#pragma once

#include <vector>

#include "graph/direction.h"
#include "partition/partition_task.h"
#include "partition/search_plan.h"

namespace roundtrip {

// By Direction, then by local index. A vertex has either edges in both directions or none.
using ShardDegrees = std::array<Array<uint32_t>, 2>;

uint32_t select_sequence_count(uint32_t shard_count);

// The three steps, in consecutive stages. The second is a sequence's task. `partitions` is by local index, or
// empty without communities. The order of version 0.1.0 needs the accounts as the input blob. `is_listed` is
// from match_through_accounts; those vertices precede all others.
void send_key_runs(const PartitionTask& task, const ShardDegrees& degrees,
                   std::span<const uint32_t> partitions = {}, const std::vector<bool>& is_listed = {});
KeyHistogram position_key_runs(const PartitionTask& task);
// By local index; kNoVertex for a vertex without edges.
Array<Vertex> receive_ranks(const PartitionTask& task);

std::vector<DegreeBucket> list_degree_buckets(const KeyHistogram& histogram);

}  // namespace roundtrip
