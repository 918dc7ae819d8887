// An external sort of transfers, so that no account is too large for a task. Records are appended to groups
// of consecutive accounts, and each group is sorted and read while it is in the processor's cache.
#pragma once

#include <list>
#include <vector>

#include "base/padded_copy.h"
#include "exchange/spill_queue.h"
#include "graph/transfers/transfer_stream.h"
#include "pipeline/bucket_pages.h"
#include "pipeline/task.h"

namespace roundtrip {

// A TransferRecord in the memory of a sorter. Its attachment follows it, and is padded.
class [[gnu::packed, gnu::may_alias]] TransferEntry {
 public:
  static void write_entry(uint8_t* output, const TransferRecord& record) {
    auto& entry = *reinterpret_cast<TransferEntry*>(output);
    entry.time_and_flags_ = static_cast<uint64_t>(record.transfer.time) << kFlagBitCount | record.flags;
    entry.amount_ = record.transfer.amount;
    entry.account_ = record.account;
    entry.neighbor_ = record.neighbor;
    entry.attachment_size_ = record.attachment.size();
    copy_padded_bytes(record.attachment, output + sizeof(TransferEntry));
  }

  uint32_t get_account() const { return account_; }
  TransferRecord to_record() const {
    return {account_,
            neighbor_,
            {static_cast<int64_t>(time_and_flags_ >> kFlagBitCount), amount_},
            static_cast<uint8_t>(time_and_flags_ & TransferRecord::kAllFlags),
            {reinterpret_cast<const uint8_t*>(this + 1), attachment_size_}};
  }

 private:
  static constexpr int kFlagBitCount = 2;

  uint64_t time_and_flags_;
  double amount_;
  uint32_t account_;
  Vertex neighbor_;
  uint16_t attachment_size_;
};

// The order is by account, amount bucket, time, amount, neighbor, attachment and flags. It is total, so the
// output depends neither on the order of the input nor on the memory.
class TransferSorter {
 public:
  // The memory of a record besides its attachment.
  static constexpr size_t kBytesPerRecord = sizeof(TransferEntry) + 3 * sizeof(uint64_t);

  // Every TransferRecord::account is below `account_count`. What exceeds `memory_bytes` spills. The default
  // `bucket_rule` has one bucket for all amounts.
  TransferSorter(TaskContext& context, size_t memory_bytes, uint64_t account_count,
                 const TransferRule& bucket_rule = TransferRule(TransferRuleRecord()));

  // The time and the amount are not negative. The attachment is padded like an Array, and is copied.
  [[gnu::always_inline]] void append_record(const TransferRecord& record) {
    if (used_bytes_ >= memory_bytes_) [[unlikely]]
      spill_entries();
    TransferEntry::write_entry(pages_.append_record(record.account * group_factor_ >> 32,
                                                    sizeof(TransferEntry) + record.attachment.size()),
                               record);
    used_bytes_ += kBytesPerRecord + record.attachment.size();
  }

  // Ends the input, and returns the next entry, or null after the last. It is valid until the next call.
  const TransferEntry* read_entry() {
    return next_index_ < yield_index_ ? read_group_entry() : read_next_entry();
  }

 private:
  static constexpr size_t kPrefetchEntryCount = 8;

  // A sorted run in a spill file.
  struct Run {
    explicit Run(TaskContext& context) : batches(context, /*memory_bytes=*/0) {}
    bool try_advance();

    SpillQueue batches;
    Buffer batch;
    ByteReader reader{ByteSpan()};
    TransferCodec codec;
    TransferRecord record;
  };

  const TransferEntry* read_group_entry() {
    __builtin_prefetch(sorted_entries_[std::min(next_index_ + kPrefetchEntryCount, yield_index_ - 1)]);
    return sorted_entries_[next_index_++];
  }
  const TransferEntry* read_next_entry();
  bool is_less(const TransferRecord& left, const TransferRecord& right) const;
  void sort_group(size_t group);
  void order_ties(uint64_t index_mask);
  const TransferEntry* read_sorted_entry();
  void start_merge();
  const TransferEntry* read_merged_entry();
  // Writes the entries that `read_next` returns to a new run.
  void write_run(const TransferEntry* (TransferSorter::*read_next)(), std::list<Run>& runs);
  void spill_entries();

  TaskContext& context_;
  size_t memory_bytes_;
  TransferRule bucket_rule_;
  bool is_reading_ = false;

  size_t group_count_;
  uint64_t group_factor_;  // an account's group is the high half of their product
  BucketPages pages_;      // of TransferEntries, by group
  size_t used_bytes_ = 0;
  size_t next_group_ = 0;

  // Of the group that is being read.
  Array<const TransferEntry*> entries_;  // in the order of arrival
  Array<uint64_t> keys_;                 // a prefix of the order, and then the index in `entries_`
  Array<uint64_t> scratch_keys_;
  Array<const TransferEntry*> sorted_entries_;
  size_t next_index_ = 0;
  size_t yield_index_ = 0;  // before this entry is read, the task checks for cancellation

  Buffer merged_entry_;
  std::list<Run> runs_;
  std::vector<Run*> heap_;  // of the runs with unread records; the last has the record that was just returned
};

}  // namespace roundtrip
