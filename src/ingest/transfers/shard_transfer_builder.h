// The part of a `build` task that sorts the transfers into its shard, and passes them to pruning_rounds.h.
// Only transfers into a source can lie on a cycle, and the sources are numbered before the task starts, so
// this does not wait for the numbering of the other accounts.
#pragma once

#include <optional>

#include "graph/shard.h"
#include "graph/transfers/shard_transfers.h"
#include "ingest/stages/key_dictionary.h"
#include "ingest/transfers/pruning_rounds.h"
#include "ingest/transfers/row_decoder.h"
#include "ingest/transfers/transfer_pruner.h"
#include "pipeline/transfer_sorter.h"

namespace roundtrip {

// The memory with which a shard does not spill its transfers.
inline uint64_t estimate_transfer_memory_bytes(uint64_t source_count, uint64_t transfer_count,
                                               uint64_t payload_bytes) {
  return source_count * (KeyDictionary<AccountKey>::kBytesPerKeyMax + sizeof(uint32_t)) +
         transfer_count * TransferSorter::kBytesPerRecord + payload_bytes;
}

template <class Key>
class ShardTransferBuilder {
 public:
  ShardTransferBuilder(TaskContext& context, const IngestParameters& parameters, size_t memory_bytes)
      : context_(context),
        parameters_(parameters),
        memory_bytes_(memory_bytes),
        decoder_(parameters),
        sources_(memory_bytes * kDictionaryMemoryShareMax),
        survivors_(context, parameters.shard_count()) {}

  // In the order of their local indices. Throws kOutOfMemory.
  void add_source(Key source) { sources_.intern_key(source); }
  void finish_sources() {
    received_counts_.assign(sources_.size(), 0);
    const size_t used_bytes = sources_.get_memory_bytes() + sources_.size() * sizeof(uint32_t);
    sorter_.emplace(context_, memory_bytes_ - std::min(used_bytes, memory_bytes_), sources_.size());
    for (const Hub& hub : parameters_.hubs()) {
      if (hub.shard() != context_.task_index || !hub.has_local_index()) continue;
      mark_hub(hub.local_index());
      spread_count_ += hub.moved_count();
    }
  }

  // Advances `input` past the payload. It and `target` stay valid until the next flush_transfers.
  void add_transfer(Key target, uint32_t source_ordinal, const uint8_t*& input) {
    rows_[row_count_++] = {target, input, source_ordinal};
    input += get_encoded_payload(input).size();
    if (row_count_ == rows_.size()) flush_transfers();
  }

  // The cache misses of the lookups overlap only in a loop of their own.
  [[gnu::noinline]] void flush_transfers() {
    const std::span rows(rows_.data(), std::exchange(row_count_, 0));
    for (Row& row : rows) {
      row.target_index = sources_.find_key(row.target).value_or(kNoVertex);
      if (row.target_index != kNoVertex) __builtin_prefetch(&received_counts_[row.target_index]);
    }
    const RowDecoder decoder = decoder_;
    const uint32_t shard = context_.task_index;
    for (auto [target, payload, source_ordinal, index] : rows) {
      if (index == kNoVertex) continue;
      if (!is_hub(index) && ++received_counts_[index] > TransferPruner::kPartnerCountMax) mark_hub(index);
      const auto record = decoder.try_make_record(shard, index, source_ordinal, read_payload(payload));
      if (!record) continue;
      is_hub(index) ? survivors_.move_record(*record, /*moves_details=*/true)
                    : sorter_->append_record(*record);
    }
  }

  // Of transfers that differ only in their details, the one with the least details remains.
  SurvivorCounts write_transfers() {
    ShardOrderKey last_key = get_shard_order_key({.account = kNoVertex});
    while (const TransferEntry* sorted_entry = sorter_->read_entry()) {
      const TransferRecord record = sorted_entry->to_record();
      if (record.neighbor == kNoVertex) {
        survivors_.append_hub_marker(record.account);
      } else if (is_hub(record.account)) {
        survivors_.move_record(record, /*moves_details=*/true);
      } else if (std::exchange(last_key, get_shard_order_key(record)) != get_shard_order_key(record)) {
        survivors_.append_record(record, /*moves_details=*/false);
      }
    }
    SurvivorCounts counts = survivors_.finish();
    counts.set_count(counts.count() + spread_count_);
    return counts;
  }

 private:
  static constexpr double kDictionaryMemoryShareMax = 0.75;

  struct Row {
    Key target;
    const uint8_t* payload;
    uint32_t source_ordinal;
    uint32_t target_index;  // kNoVertex for an account without an out-edge
  };

  bool is_hub(uint32_t account) const { return received_counts_[account] > TransferPruner::kPartnerCountMax; }
  [[gnu::noinline]] void mark_hub(uint32_t account) {
    received_counts_[account] = TransferPruner::kPartnerCountMax + 1;
    sorter_->append_record({account, kNoVertex});
  }

  TaskContext& context_;
  const IngestParameters& parameters_;
  size_t memory_bytes_;
  RowDecoder decoder_;
  KeyDictionary<Key> sources_;
  Array<uint32_t> received_counts_;  // by local index; a hub's stops growing
  std::array<Row, 128> rows_;
  size_t row_count_ = 0;
  std::optional<TransferSorter> sorter_;
  SurvivorWriter survivors_;
  uint64_t spread_count_ = 0;  // of the transfers that `spread_hubs` has moved for this shard
};

}  // namespace roundtrip
