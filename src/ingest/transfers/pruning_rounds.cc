#include "ingest/transfers/pruning_rounds.h"

#include "graph/transfers/shard_transfers.h"
#include "ingest/stages/tasks.h"
#include "ingest/transfers/transfer_pruner.h"
#include "pipeline/transfer_sorter.h"

namespace roundtrip {
namespace {

// The pruner, the batches of a merge, and the rounding of large arrays to huge pages.
constexpr uint64_t kFixedRoundBytes = TransferPruner::kMemoryBytes + (4 << 20);

uint64_t get_sorter_bytes(const TaskContext& context) {
  return context.memory_bytes - std::min<uint64_t>(kFixedRoundBytes, context.memory_bytes * 3 / 4);
}

void sort_input(TaskContext& context, uint32_t input_index, uint32_t destination, TransferSorter& sorter) {
  context.runtime.read_chunks(input_index, destination,
                              make_transfer_visitor(context, [&sorter](const TransferRecord& record) {
                                sorter.append_record(record);
                              }));
}

class PruningRound {
 public:
  PruningRound(TaskContext& context, const IngestParameters& parameters)
      : context_(context),
        sorter_(context, get_sorter_bytes(context), parameters.ordinal_stride()),
        pruner_(parameters.pruning().rule(), parameters.pruning().min_length(),
                parameters.pruning().max_length(), static_cast<Direction>(parameters.pruning().direction())),
        survivors_(context, parameters.shard_count()) {}

  SurvivorCounts run_round(bool has_spread_input) {
    sort_input(context_, kMovedInput, context_.task_index, sorter_);
    if (has_spread_input) sort_input(context_, kSpreadInput, context_.task_index, sorter_);
    next_tested_ = sorter_.read_entry();
    context_.runtime.read_chunks(
        kKeptInput, 0,
        make_transfer_visitor(context_, [this](const TransferRecord& record) { add_partner(record); }));
    start_account(kNoVertex);
    return survivors_.finish();
  }

 private:
  static constexpr uint32_t kKeptInput = 0;
  static constexpr uint32_t kMovedInput = 1;
  static constexpr uint32_t kSpreadInput = 2;

  void add_partner(const TransferRecord& record) {
    if (record.account != account_) start_account(record.account);
    if (record.neighbor == kNoVertex) return pruner_.skip_account();
    if (!survivors_.is_self_transfer(record)) pruner_.add_partner(record);
  }

  // Tests the transfers of all earlier accounts, of which only the first has partners.
  void start_account(uint32_t account) {
    for (; next_tested_ != nullptr && next_tested_->get_account() < account;
         next_tested_ = sorter_.read_entry()) {
      TransferRecord record = next_tested_->to_record();
      // The transfers into a hub still have their duplicates. That with the least details comes first.
      if (std::exchange(last_key_, get_shard_order_key(record)) == get_shard_order_key(record)) continue;
      if (survivors_.is_self_transfer(record) ||
          (record.account == account_ && pruner_.try_keep_transfer(record)))
        survivors_.append_record(record, /*moves_details=*/true);
    }
    account_ = account;
    pruner_.start_account();
  }

  TaskContext& context_;
  TransferSorter sorter_;
  TransferPruner pruner_;
  SurvivorWriter survivors_;
  const TransferEntry* next_tested_ = nullptr;
  ShardOrderKey last_key_ = get_shard_order_key({.account = kNoVertex});
  uint32_t account_ = 0;  // whose partners `pruner_` has
};

}  // namespace

SurvivorWriter::SurvivorWriter(TaskContext& context, uint32_t shard_count)
    : shard_(context.task_index),
      numbering_(shard_count),
      moved_(context, shard_count),
      kept_(context.runtime, kKeptTransferChannel, 1) {}

SurvivorCounts SurvivorWriter::finish() {
  moved_.finish();
  kept_.finish();
  SurvivorCounts counts;
  counts.set_count(count_);
  counts.set_row_size_max(row_size_max_);
  return counts;
}

IngestTaskResult prune_transfers(TaskContext& context, const IngestParameters& parameters) {
  IngestTaskResult result;
  *result.mutable_survivors() = PruningRound(context, parameters).run_round(!parameters.hubs().empty());
  return result;
}

IngestTaskResult store_transfers(TaskContext& context, const IngestParameters& parameters) {
  constexpr uint32_t kDetailsInput = 0;
  constexpr uint32_t kSurvivorInput = 1;
  // Both inputs are sorted, but only one can be read at a time.
  TransferSorter survivors(context, get_sorter_bytes(context), parameters.ordinal_stride());
  sort_input(context, kSurvivorInput, 0, survivors);
  const TransferEntry* survivor = survivors.read_entry();
  ShardTransferWriter writer(context.blobs, context.task_index);
  const auto write_hub_survivors = [&] {
    for (; survivor != nullptr && !survivor->to_record().attachment.empty();
         survivor = survivors.read_entry())
      writer.append_record(survivor->to_record());
  };
  write_hub_survivors();
  context.runtime.read_chunks(kDetailsInput, 0,
                              make_transfer_visitor(context, [&](const TransferRecord& record) {
                                if (survivor == nullptr || record.account != survivor->get_account()) return;
                                TransferRecord stored = survivor->to_record();
                                if (get_shard_order_key(record) != get_shard_order_key(stored)) return;
                                stored.attachment = record.attachment;
                                writer.append_record(stored);
                                survivor = survivors.read_entry();
                                write_hub_survivors();
                              }));
  check_invariant(survivor == nullptr, "a transfer that survives was kept by the shard of its target");
  IngestTaskResult result;
  ShardTransfers& transfers = *result.mutable_shard_transfers() = writer.finish();
  *transfers.mutable_time_scale() = parameters.time_scale();
  *transfers.mutable_rule() = parameters.pruning().rule();
  transfers.set_hub_entry_count(parse_task_message<SurvivorCounts>(context.arguments).row_size_max());
  return result;
}

uint64_t estimate_round_memory_bytes(uint64_t received_count) {
  return 2 * kFixedRoundBytes + received_count * TransferSorter::kBytesPerRecord;
}

}  // namespace roundtrip
