// Sorts the in-edges of one shard by target, a bucket at a time, and removes duplicates. The accounts with an
// out-edge are already numbered in the order of the buckets. The others, the sinks, follow them, so they and
// their edges wait until the last bucket.
#include <optional>

#include "graph/shard.h"
#include "ingest/input_warnings.h"
#include "ingest/stages/bucket_store.h"
#include "ingest/stages/counting_sort.h"
#include "ingest/stages/distinct_sorter.h"
#include "ingest/stages/key_chunks.h"
#include "ingest/stages/key_dictionary.h"
#include "ingest/stages/spelling_check.h"
#include "ingest/stages/tasks.h"

namespace roundtrip {
namespace {

// Shares of BucketStore::get_unused_memory_bytes.
constexpr double kDictionaryMemoryShare = 0.55;
constexpr double kSorterMemoryShare = 0.2;
constexpr double kSinkAccountMemoryShare = 0.05;
constexpr double kSinkEdgeMemoryShare = 0.2;

template <class Key>
class ShardBuilder {
 public:
  ShardBuilder(TaskContext& context, const IngestParameters& parameters)
      : context_(context),
        memory_bytes_(BucketStore::get_unused_memory_bytes(context)),
        numbering_(parameters.shard_count()),
        ordinal_divider_((kNoVertex - 1) / parameters.shard_count()),
        bucket_codec_(parameters.transfers().token_width()),
        buckets_(context, parameters.transfers().count() / parameters.shard_count()),
        source_counts_(buckets_.get_bucket_count(), 0),
        dictionary_(memory_bytes_ * kDictionaryMemoryShare),
        sorter_(context),
        sink_accounts_(context, memory_bytes_ * kSinkAccountMemoryShare),
        sink_edges_(context, memory_bytes_ * kSinkEdgeMemoryShare) {
    if (parameters.may_check_spellings()) account_writer_.emplace(context.runtime, kAccountChannel, 1);
  }

  IngestTaskResult run_task() {
    receive_records();
    ShardWriter writer(context_.blobs, context_.task_index, numbering_.get_shard_count());
    for (size_t bucket = 0; bucket < buckets_.get_bucket_count(); ++bucket) {
      sort_bucket(bucket);
      const uint32_t source_count = source_counts_[bucket];
      const size_t sink_count = dictionary_.size() - source_count;
      check_account_count(first_sink_index_ + sink_count);
      write_bucket_accounts(source_count, writer);
      sorter_.drain_keys(
          [&](std::span<const uint64_t> keys) { write_bucket_edges(keys, source_count, writer); });
      first_source_index_ += source_count;
      first_sink_index_ += sink_count;
    }
    write_sinks(writer);
    if (account_writer_) account_writer_->finish();
    *result_.mutable_shard() = writer.finish();
    return result_;
  }

 private:
  // A source's ordinal is its shard times the limit of local indices, plus its local index. Edges arrive by
  // ascending ordinal, apart from those in the bucket of a hub, so a stable sort by target sorts them fully.
  void receive_records() {
    const auto store_record = [&buckets = buckets_, codec = bucket_codec_](Key key, uint32_t ordinal) {
      uint8_t* output =
          buckets.append_record(buckets.get_bucket(key), codec.get_encoded_size(key) + sizeof(ordinal));
      store_unaligned(codec.write_key(output, key), ordinal);
    };
    read_key_records<Key>(context_.runtime, kAccountChannel, 0, [&](Key source, RecordTail&) {
      store_record(source, kNoVertex);
      ++source_counts_[buckets_.get_bucket(source)];
      ++first_sink_index_;
    });
    Array<uint32_t> last_ordinals(numbering_.get_shard_count());
    for (uint32_t shard = 0; shard < last_ordinals.size(); ++shard)
      last_ordinals[shard] = shard * ordinal_divider_.get_divisor();
    read_key_records<Key>(context_.runtime, kEdgeChannel, context_.task_index,
                          [store_record, ordinals = last_ordinals.data()](Key target, RecordTail& tail) {
                            store_record(target, ordinals[tail.producer] += tail.read_varint());
                          });
  }

  // Fills `dictionary_`, in which the sources precede the sinks, and `sorter_`.
  void sort_bucket(size_t bucket) {
    const auto read_record = [this, codec = bucket_codec_](const uint8_t*& input, uint32_t& index,
                                                           uint32_t& ordinal) {
      index = dictionary_.intern_key(codec.template read_key<Key>(input));
      ordinal = load_unaligned<uint32_t>(std::exchange(input, input + sizeof(ordinal)));
    };
    const auto number_sinks = [&] {
      sorted_indices_ = dictionary_.list_sorted_indices(source_counts_[bucket]);
      ranks_.resize(sorted_indices_.size());
      for (uint32_t rank = 0; rank < ranks_.size(); ++rank) ranks_[sorted_indices_[rank]] = rank;
    };
    dictionary_.clear();
    buckets_.process_bucket(bucket, indices_, ordinals_, read_record, number_sinks,
                            [this] { sort_segment(); });
  }

  void sort_segment() {
    const uint32_t* ordinal =
        std::ranges::find_if(ordinals_, [](uint32_t value) { return value != kNoVertex; });
    const auto indices = std::span(indices_).subspan(ordinal - ordinals_.data());
    uint64_t* keys = sorter_.append_keys(indices.size(), memory_bytes_ * kSorterMemoryShare);
    Array<uint32_t> offsets = compute_group_offsets(indices, sorted_indices_);
    for (const uint32_t index : indices) keys[offsets[index]++] = pack_key(ranks_[index], *ordinal++);
  }

  void check_account_count(uint64_t account_count) const {
    if (account_count <= ordinal_divider_.get_divisor()) return;
    throw Error(
        ErrorCode::kInvalidInput,
        "the graph has too many accounts: one of {} shards has {}, which needs more than {} vertex IDs",
        numbering_.get_shard_count(), account_count, kNoVertex - 1);
  }

  void write_account(Key key, ShardWriter& writer) {
    AccountTextBuffer text;
    const AccountView account = key.unpack_account(text);
    writer.append_account(account);
    if (!key.is_integer()) count_account_form(account, *result_.mutable_anomalies());
    if (!account_writer_) return;
    account_writer_->append_key(0, key);
    result_.set_spelling_features(result_.spelling_features() | find_spelling_features(account));
  }

  void write_bucket_accounts(size_t source_count, ShardWriter& writer) {
    for (size_t index = 0; index < source_count; ++index) write_account(dictionary_.get_key(index), writer);
    Buffer sinks;
    for (size_t index = source_count; index < dictionary_.size(); ++index) {
      const Key key = dictionary_.get_key(sorted_indices_[index]);
      bucket_codec_.write_key(sinks.extend(bucket_codec_.get_encoded_size(key)), key);
    }
    if (!sinks.empty()) sink_accounts_.push_batch(sinks);
  }

  void write_bucket_edges(std::span<const uint64_t> keys, uint32_t source_count, ShardWriter& writer) {
    const size_t first_sink_edge = std::ranges::lower_bound(keys, pack_key(source_count, 0)) - keys.begin();
    writer.append_in_edges(make_in_edges(keys.first(first_sink_edge), first_source_index_));
    if (first_sink_edge == keys.size()) return;
    sink_edges_.push_batch(
        as_bytes(make_in_edges(keys.subspan(first_sink_edge), first_sink_index_ - source_count)));
  }

  const Array<uint64_t>& make_in_edges(std::span<const uint64_t> keys, uint32_t index_offset) {
    in_edges_.resize(keys.size());
    std::ranges::transform(keys, in_edges_.begin(), [&](uint64_t key) {
      const uint32_t ordinal = get_low_half(key);
      return make_in_edge_key(get_high_half(key) + index_offset,
                              numbering_.make_vertex(ordinal_divider_.get_remainder(ordinal),
                                                     ordinal_divider_.get_quotient(ordinal)));
    });
    return in_edges_;
  }

  void write_sinks(ShardWriter& writer) {
    Buffer batch;
    while (sink_accounts_.try_pop_batch(batch)) {
      context_.throw_if_cancelled();
      for (const uint8_t* input = batch.data(); input != batch.end();)
        write_account(bucket_codec_.read_key<Key>(input), writer);
    }
    while (sink_edges_.try_pop_batch(batch)) {
      context_.throw_if_cancelled();
      writer.append_in_edges(
          {reinterpret_cast<const uint64_t*>(batch.data()), batch.size() / sizeof(uint64_t)});
    }
  }

  TaskContext& context_;
  size_t memory_bytes_;  // without that of `buckets_`
  VertexNumbering numbering_;
  Divider ordinal_divider_;
  KeyCodec bucket_codec_;
  BucketStore buckets_;            // (key, kNoVertex) for each source, then (target key, source ordinal)
  Array<uint32_t> source_counts_;  // by bucket
  KeyDictionary<Key> dictionary_;
  DistinctSorter sorter_;     // (rank of the target, source ordinal)
  SpillQueue sink_accounts_;  // in `bucket_codec_`
  SpillQueue sink_edges_;     // from make_in_edge_key
  std::optional<KeyChunkWriter> account_writer_;
  IngestTaskResult result_;

  // The local indices at which the accounts of the current bucket start.
  uint32_t first_source_index_ = 0;
  uint64_t first_sink_index_ = 0;
  Array<uint32_t> sorted_indices_;  // in `dictionary_`, by rank in the current bucket
  Array<uint32_t> ranks_;           // the inverse

  // Of the current segment.
  Array<uint32_t> ordinals_;
  Array<uint32_t> indices_;
  Array<uint64_t> in_edges_;
};

}  // namespace

IngestTaskResult build_shard(TaskContext& context, const IngestParameters& parameters) {
  return parameters.transfers().has_text_ids() ? ShardBuilder<AccountKey>(context, parameters).run_task()
                                               : ShardBuilder<IntegerKey>(context, parameters).run_task();
}

}  // namespace roundtrip
