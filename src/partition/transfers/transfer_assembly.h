// Writes the piece of a time-ordered job from the chunks of send_transfers (transfer_sender.h).
#pragma once

#include "partition/partition_task.h"

namespace roundtrip {

// What the transfers of a piece take while they are sorted. What exceeds the task's memory spills.
uint64_t estimate_transfer_assembly_bytes(uint64_t transfer_count, uint64_t detail_bytes);

// `used_bytes` of the task's memory are not available. Returns the PieceRecord::memory_bytes.
uint64_t write_transfer_piece(const PartitionTask& task, const AccountList& accounts, uint64_t used_bytes,
                              BlobWriter& blob);

}  // namespace roundtrip
