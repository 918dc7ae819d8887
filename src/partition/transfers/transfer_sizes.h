// How much memory the transfers of a time-ordered job take in its partitions.
#pragma once

#include <span>

#include "graph/graph.pb.h"

namespace roundtrip {

// The transfers of all shards as those of one, without a blob. It is empty for a plain job.
ShardTransfers sum_shard_transfers(std::span<const GraphShard> shards);

// Without the transfer count.
TransferLayout make_transfer_layout(const ShardTransfers& transfers);

struct TransferMemory {
  uint64_t total_bytes = 0;
  uint64_t hub_bytes = 0;  // of the account with the most
};

// An upper estimate; PieceRecord::memory_bytes has the exact figure.
TransferMemory estimate_transfer_memory(const ShardTransfers& transfers, uint64_t vertex_count);

}  // namespace roundtrip
