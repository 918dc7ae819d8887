// The tasks that remove the transfers that cannot be in a witness, before any is stored.
//
// The transfers alternate between the shards of their targets and of their sources. In each round a shard
// tests those that it receives (transfer_pruner.h) against its accounts' transfers in the other direction, as
// it kept them in the round before. It sends the survivors to their other ends, and keeps them too. A round
// therefore costs only as much as is left to prune. The details stay where the `build` task has kept them.
//
// A hub is an account that is the target of more than TransferPruner::kPartnerCountMax rows. One task would
// sort them while the other nodes wait, so `build` passes them on unsorted, with their details. The shards of
// their sources then share the sorting and the removal of duplicates. The transfers into the largest hubs
// bypass `build`; see hub_spreading.h.
#pragma once

#include "graph/shard.h"
#include "ingest/stages/tasks.h"
#include "pipeline/transfer_chunks.h"

namespace roundtrip {

// Writes kMovedTransferChannel.
class TransferMover {
 public:
  TransferMover(TaskContext& context, uint32_t shard_count)
      : numbering_(shard_count), chunks_(context.runtime, kMovedTransferChannel, shard_count) {}

  // Sends the transfer of an account of `shard` to the shard of its neighbor, as the neighbor sees it.
  [[gnu::always_inline]] void move_record(uint32_t shard, const TransferRecord& record, bool moves_details) {
    chunks_.append_record(
        numbering_.get_shard(record.neighbor),
        {numbering_.get_local_index(record.neighbor), numbering_.make_vertex(record.account, shard),
         record.transfer, record.flags, moves_details ? record.attachment : ByteSpan()});
  }
  void finish() { chunks_.finish(); }

 private:
  VertexNumbering numbering_;
  TransferChunkWriter chunks_;
};

// Writes the survivors of `build` or of a round to kMovedTransferChannel and kKeptTransferChannel.
class SurvivorWriter {
 public:
  SurvivorWriter(TaskContext& context, uint32_t shard_count);

  bool is_self_transfer(const TransferRecord& record) const {
    return record.neighbor == numbering_.make_vertex(record.account, shard_);
  }
  // These two are called in ascending order of get_shard_order_key. The kept record has the attachment, and
  // the moved one has it only with `moves_details`.
  [[gnu::always_inline]] void append_record(const TransferRecord& record, bool moves_details) {
    move_record(record, moves_details);
    kept_.append_record(0, record);
    row_size_ = std::exchange(last_account_, record.account) == record.account ? row_size_ + 1 : 1;
    row_size_max_ = std::max(row_size_max_, row_size_);
  }
  // Keeps a record with the neighbor kNoVertex in place of all transfers into `account`.
  void append_hub_marker(uint32_t account) { kept_.append_record(0, {account, kNoVertex}); }
  // Keeps no record, so the order is free.
  [[gnu::always_inline]] void move_record(const TransferRecord& record, bool moves_details) {
    moved_.move_record(shard_, record, moves_details);
    ++count_;
  }
  SurvivorCounts finish();

 private:
  uint32_t shard_;
  VertexNumbering numbering_;
  TransferMover moved_;
  TransferChunkWriter kept_;
  uint32_t last_account_ = 0;
  uint64_t row_size_ = 0;
  uint64_t row_size_max_ = 0;
  uint64_t count_ = 0;
};

// One round. Inputs: the kept and the moved transfers of the previous stage, and if `parameters` has hubs,
// the moved ones of `spread_hubs`.
IngestTaskResult prune_transfers(TaskContext& context, const IngestParameters& parameters);

// Inputs: the kept transfers of `build`, and those of the last round, which was at the targets. Writes the
// latter, with their own details or else with those of the former, to the blob of
// graph/transfers/shard_transfers.h.
IngestTaskResult store_transfers(TaskContext& context, const IngestParameters& parameters);

// The TaskContext::memory_bytes with which these tasks do not spill.
uint64_t estimate_round_memory_bytes(uint64_t received_count);

}  // namespace roundtrip
