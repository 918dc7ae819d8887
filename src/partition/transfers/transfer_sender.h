// Sends the transfers of a time-ordered job from the shards to the tasks that build the pieces. A transfer
// gets the rank of its target in the shard that stores it, and that of its source in the source's shard. One
// whose source or target has no rank is dropped. One between two components stays, and is on no cycle.
#pragma once

#include "partition/partition_task.h"

namespace roundtrip {

// The input blob is the shard's transfers. `ranks` is by local index.
void send_target_ranks(const PartitionTask& task, const Array<Vertex>& ranks);

// Writes kInEdges for the piece of each target, with the details, and kOutEdges for that of each source.
// These records have a row and a rank.
PieceTransferCounts send_transfers(const PartitionTask& task, const Array<Vertex>& ranks);

// Of the results of one stage.
PieceTransferCounts sum_transfer_counts(const StageResults& results);

}  // namespace roundtrip
