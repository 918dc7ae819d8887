// Builds and stores one piece from the chunks of partition/row_sender.h. The vertices come first, because
// their degrees fix each row's position. Each part is written, and so replicated, before the next is fetched.
#pragma once

#include "partition/partition.pb.h"
#include "partition/partition_task.h"

namespace roundtrip {

inline constexpr uint32_t kHeavyAccountCountMax = 20;

// `edge_count` is that of one direction, and `account_bytes` the size of the accounts that are not integers.
uint64_t estimate_assembly_bytes(uint64_t vertex_count, uint64_t edge_count, uint64_t account_bytes);

// The result has the piece, and those of its accounts that are among the first of its partition.
PartitionResult assemble_piece(const PartitionTask& task);

}  // namespace roundtrip
