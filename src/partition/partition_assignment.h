// Turns merged labels into partitions. Every shard broadcasts the sizes of its labels, and every node
// computes the same packing from them. All arrays are by local index.
#pragma once

#include "partition/label_propagation.h"
#include "partition/vertex_order.h"

namespace roundtrip {

void send_label_sizes(const PartitionTask& task, const ShardDegrees& degrees, const Array<Label>& labels);
PackingTrial evaluate_packing(const PartitionTask& task);
Array<uint32_t> assign_partitions(const PartitionTask& task, const Array<Label>& labels);

}  // namespace roundtrip
