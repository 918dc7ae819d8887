// Numbers the sources of one shard by their order hash, a bucket at a time. The keys of a span arrive in the
// order of the buckets, so their numbers leave in the order of their arrival.
#include <optional>

#include "graph/vertex.h"
#include "ingest/stages/bucket_store.h"
#include "ingest/stages/index_chunks.h"
#include "ingest/stages/key_chunks.h"
#include "ingest/stages/key_dictionary.h"
#include "ingest/stages/lookup_chunks.h"
#include "ingest/stages/tasks.h"

namespace roundtrip {
namespace {

constexpr uint32_t kSourceInput = 0;
constexpr uint32_t kLookupInput = 1;

// The value of a record is its span's destination, shifted left by kFlagBitCount, and these flags.
constexpr uint32_t kLookupFlag = 1;
constexpr uint32_t kTargetOnlyFlag = 2;
constexpr int kFlagBitCount = 2;

template <class Key>
class ShardNumberer {
 public:
  ShardNumberer(TaskContext& context, const IngestParameters& parameters)
      : context_(context),
        parameters_(parameters),
        totals_(parameters.transfers()),
        buckets_(context, KeyCodec(totals_.token_width()),
                 (totals_.source_count() + totals_.lookup_key_count()) / parameters.shard_count()),
        dictionary_(BucketStore::get_unused_memory_bytes(context)),
        index_writer_(context.runtime, kSourceChannel, *parameters.second_destinations().rbegin()),
        account_writer_(context.runtime, kAccountChannel, kSinkDestination + 1) {}

  IngestTaskResult run_task() {
    receive_keys();
    for (size_t bucket = 0; bucket < buckets_.get_bucket_count(); ++bucket) {
      is_source_.clear();
      buckets_.process_bucket(bucket, dictionary_, std::bind_front(&ShardNumberer::mark_sources, this),
                              std::bind_front(&ShardNumberer::number_accounts, this),
                              std::bind_front(&ShardNumberer::write_replies, this));
    }
    index_writer_.finish();
    account_writer_.finish();
    if (sink_writer_) sink_writer_->finish();
    IngestTaskResult result;
    result.set_ordinal_stride(source_count_);
    result.set_sink_stride(sink_count_);
    return result;
  }

 private:
  bool has_lookups() const { return std::is_same_v<Key, AccountKey> && totals_.lookup_key_count() > 0; }

  void receive_keys() {
    const auto store_key = [store_record = buckets_.get_appender(),
                            second_destinations = parameters_.second_destinations().data()](
                               auto key, uint32_t producer, uint32_t span, uint32_t flags) {
      store_record(
          key, get_span_destination(producer, span, second_destinations[producer]) << kFlagBitCount | flags);
    };
    if (totals_.source_count() > 0) {
      read_key_records<Key>(
          context_.runtime, kSourceInput, context_.task_index,
          [store_key](Key source, RecordTail& tail) { store_key(source, tail.producer, tail.section, 0); });
    }
    if (!has_lookups()) return;
    LookupGroupReader group;
    context_.runtime.read_chunks(kLookupInput, context_.task_index, [&](uint32_t producer, ByteSpan block) {
      for (ByteReader reader(block); !reader.is_at_end();) {
        group.read_group(reader);
        const auto store_group_key = store_key;
        const uint32_t span = group.get_span();
        for (size_t index = 0; const AccountKey key : group.get_keys())
          store_group_key(key, producer, span,
                          kLookupFlag | (group.is_source(index++) ? 0 : kTargetOnlyFlag));
      }
    });
  }

  void mark_sources(std::span<const uint32_t> indices, std::span<const uint32_t> values) {
    if (!has_lookups()) return;
    is_source_.resize(dictionary_.size(), 0);
    uint8_t* const is_source = is_source_.data();
    for (size_t i = 0; i < indices.size(); ++i) is_source[indices[i]] |= (values[i] & kTargetOnlyFlag) == 0;
  }

  void number_accounts() {
    check_account_count(source_count_ + sink_count_ + dictionary_.size(), parameters_.shard_count());
    replies_.resize(dictionary_.size());
    sink_numbers_.resize(dictionary_.size());
    for (const uint32_t index : dictionary_.list_sorted_indices()) {
      const bool is_sink = has_lookups() && is_source_[index] == 0;
      account_writer_.append_key(is_sink ? kSinkDestination : kAccountDestination,
                                 dictionary_.get_key(index));
      replies_[index] = 2 * source_count_ + (is_sink ? 1 : 0);
      if (is_sink) sink_numbers_[index] = sink_count_;
      ++(is_sink ? sink_count_ : source_count_);
    }
  }

  void write_replies(std::span<const uint32_t> indices, std::span<const uint32_t> values) {
    for (size_t i = 0; i < indices.size(); ++i) {
      const uint32_t destination = values[i] >> kFlagBitCount;
      const uint32_t reply = replies_[indices[i]];
      index_writer_.append_index(destination, (values[i] & kLookupFlag) != 0 ? reply : reply / 2);
      if (reply % 2 == 0) continue;
      if (!sink_writer_)
        sink_writer_.emplace(context_.runtime, kSinkChannel, *parameters_.second_destinations().rbegin());
      sink_writer_->append_index(destination, sink_numbers_[indices[i]]);
    }
  }

  TaskContext& context_;
  const IngestParameters& parameters_;
  const TransferTotals& totals_;
  BucketStore buckets_;
  KeyDictionary<Key> dictionary_;
  IndexChunkWriter index_writer_;
  std::optional<IndexChunkWriter> sink_writer_;
  KeyChunkWriter account_writer_;
  uint64_t source_count_ = 0;
  uint64_t sink_count_ = 0;

  // By index in `dictionary_`.
  std::vector<uint8_t> is_source_;  // only if there are lookups
  Array<uint32_t> replies_;         // as for a lookup span
  Array<uint32_t> sink_numbers_;
};

}  // namespace

void check_account_count(uint64_t account_count, uint32_t shard_count) {
  if (account_count <= (kNoVertex - 1) / std::max(shard_count, 2U)) return;
  throw Error(ErrorCode::kInvalidInput,
              "the graph has too many accounts: one of {} shards has {}, which needs more than {} vertex IDs",
              shard_count, account_count, kNoVertex - 1);
}

IngestTaskResult number_sources(TaskContext& context, const IngestParameters& parameters) {
  return parameters.transfers().has_text_ids() ? ShardNumberer<AccountKey>(context, parameters).run_task()
                                               : ShardNumberer<IntegerKey>(context, parameters).run_task();
}

}  // namespace roundtrip
