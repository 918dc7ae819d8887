// Sorts the in-edges of one shard by target, a bucket at a time, and removes duplicates. The accounts with an
// out-edge are already numbered in the order of the buckets. The others, the sinks, follow them, so they and
// their edges wait until the last bucket.
#include <numeric>
#include <optional>

#include "graph/shard.h"
#include "ingest/stages/bucket_store.h"
#include "ingest/stages/counting_sort.h"
#include "ingest/stages/distinct_sorter.h"
#include "ingest/stages/index_chunks.h"
#include "ingest/stages/key_chunks.h"
#include "ingest/stages/key_dictionary.h"
#include "ingest/stages/spelling_check.h"
#include "ingest/stages/tasks.h"
#include "ingest/transfers/hub_spreading.h"
#include "ingest/transfers/shard_transfer_builder.h"
#include "input/checks/ids/input_warnings.h"

namespace roundtrip {
namespace {

constexpr uint32_t kAccountInput = 0;
constexpr uint32_t kOrdinalInput = 1;
constexpr uint32_t kTargetInput = 2;
constexpr uint32_t kEdgeInput = 3;
constexpr uint32_t kFirstSpreadInput = 4;

// Sorting by this many leading bits of the ordinal leaves few inversions in rows of up to a bucket's size.
constexpr int kOrdinalSortBits = 12;

// Shares of BucketStore::get_unused_memory_bytes.
constexpr double kDictionaryMemoryShare = 0.55;
constexpr double kSorterMemoryShare = 0.2;
constexpr double kSinkAccountMemoryShare = 0.05;
constexpr double kSinkEdgeMemoryShare = 0.2;

template <class Key>
class ShardBuilder {
 public:
  // `transfers` is null unless the job is time-ordered.
  ShardBuilder(TaskContext& context, const IngestParameters& parameters, ShardTransferBuilder<Key>* transfers)
      : context_(context),
        parameters_(parameters),
        transfers_(transfers),
        memory_bytes_(BucketStore::get_unused_memory_bytes(context)),
        ordinal_layout_{parameters.shard_count(), parameters.ordinal_stride()},
        bucket_codec_(parameters.transfers().token_width()),
        buckets_(context, bucket_codec_, parameters.transfers().count() / parameters.shard_count()),
        source_counts_(buckets_.get_bucket_count(), 0),
        dictionary_(memory_bytes_ * kDictionaryMemoryShare),
        sorter_(context),
        sink_accounts_(context, memory_bytes_ * kSinkAccountMemoryShare),
        sink_edges_(context, memory_bytes_ * kSinkEdgeMemoryShare) {
    if (parameters.may_check_spellings()) account_writer_.emplace(context.runtime, kAccountChannel, 1);
  }

  IngestTaskResult run_task() {
    receive_records();
    ShardWriter writer(context_.blobs, context_.task_index, ordinal_layout_);
    for (size_t bucket = 0; bucket < buckets_.get_bucket_count(); ++bucket) {
      sort_bucket(bucket);
      const uint32_t source_count = source_counts_[bucket];
      const size_t sink_count = dictionary_.size() - source_count;
      check_account_count(first_sink_index_ + sink_count, ordinal_layout_.shard_count);
      write_bucket_accounts(source_count, writer);
      sorter_.drain_keys(
          [&](std::span<const uint64_t> keys) { write_bucket_edges(keys, source_count, writer); });
      first_source_index_ += source_count;
      first_sink_index_ += sink_count;
    }
    write_sinks(writer);
    if (account_writer_) account_writer_->finish();
    result_.set_key_format(parameters_.key_format());
    *result_.mutable_shard() = writer.finish();
    return result_;
  }

 private:
  void receive_records() {
    const auto store_record = buckets_.get_appender();
    read_key_records<Key>(context_.runtime, kAccountInput, kAccountDestination, [&](Key source, RecordTail&) {
      ++source_counts_[store_record(source, kNoVertex)];
      ++first_sink_index_;
      if (transfers_ != nullptr) transfers_->add_source(source);
    });
    if (transfers_ != nullptr) transfers_->finish_sources();
    const TransferTotals& totals = parameters_.transfers();
    if (totals.lookup_row_count() > 0) receive_lookup_edges();
    if (totals.count() > totals.lookup_row_count()) receive_keyed_edges();
  }

  // The numbered keys are the first records of each bucket, so a handle determines a dictionary index.
  void receive_lookup_edges() {
    const size_t bucket_count = buckets_.get_bucket_count();
    // By range of handles: those of the sources of each bucket, and then those of its sinks.
    Array<uint32_t> range_starts(2 * bucket_count + 1, 0);
    const std::span sink_starts = std::span(range_starts).subspan(bucket_count);
    if (parameters_.sink_stride() > 0) {
      read_key_records<Key>(context_.runtime, kAccountInput, kSinkDestination,
                            [&, store_record = buckets_.get_appender()](Key sink, RecordTail&) {
                              ++sink_starts[store_record(sink, kNoVertex)];
                            });
    }
    std::exclusive_scan(source_counts_.begin(), source_counts_.end(), range_starts.begin(), uint32_t{0});
    std::exclusive_scan(sink_starts.begin(), sink_starts.end(), sink_starts.begin(), ordinal_layout_.stride);

    ValueGroup handles;
    ValueGroup ordinals;
    context_.runtime.read_chunks(kEdgeInput, context_.task_index, [&](uint32_t, ByteSpan block) {
      for (ByteReader reader(block); !reader.is_at_end();) {
        handles.read_ascending(reader);
        ordinals.read_values(reader);
        check_invariant(handles.end()[-1] < range_starts.back(), "every handle has an account");
        size_t range = std::ranges::upper_bound(range_starts, handles[0]) - range_starts.begin() - 1;
        for (size_t i = 0; i < handles.size(); ++i) {
          while (handles[i] >= range_starts[range + 1]) ++range;
          const bool is_sink = range >= bucket_count;
          const size_t bucket = is_sink ? range - bucket_count : range;
          buckets_.append_indexed_record(
              bucket, handles[i] - range_starts[range] + (is_sink ? source_counts_[bucket] : 0), ordinals[i]);
        }
      }
    });
  }

  void receive_keyed_edges() {
    const auto store_record = buckets_.get_appender();
    const auto store_transfer = [store_record, this](Key target, uint32_t ordinal, const uint8_t*& payload) {
      store_record(target, ordinal);
      transfers_->add_transfer(target, ordinal, payload);
    };
    const auto end_block = [this] { transfers_->flush_transfers(); };
    if (has_spread_hub(parameters_, context_.task_index))
      return read_spread_rows<Key>(context_, kFirstSpreadInput, store_transfer, end_block, store_record);
    IndexChunkReader ordinals(context_, kOrdinalInput, context_.task_index,
                              BucketStore::get_work_memory_bytes(context_));
    const auto read_targets = [this](const auto&... visitors) {
      read_key_records<Key>(context_.runtime, kTargetInput, context_.task_index, visitors...);
    };
    if (transfers_ == nullptr) {
      read_targets([store_record, &ordinals](Key target, RecordTail&) {
        store_record(target, ordinals.read_index());
      });
    } else {
      read_targets(
          [store_transfer, &ordinals](Key target, RecordTail& tail) {
            store_transfer(target, ordinals.read_index(), tail.input);
          },
          end_block);
    }
    check_invariant(ordinals.is_at_end(), "every source ordinal has a target");
  }

  // Fills `dictionary_`, in which the sources precede the sinks, and `sorter_`.
  void sort_bucket(size_t bucket) {
    const auto number_sinks = [&] {
      sorted_indices_ = dictionary_.list_sorted_indices(source_counts_[bucket]);
      ranks_.resize(sorted_indices_.size());
      for (uint32_t rank = 0; rank < ranks_.size(); ++rank) ranks_[sorted_indices_[rank]] = rank;
    };
    buckets_.process_bucket(
        bucket, dictionary_, [](auto, auto) {}, number_sinks,
        [this](auto indices, auto ordinals) {
          const size_t first_edge =
              std::ranges::find_if(ordinals, [](uint32_t value) { return value != kNoVertex; }) -
              ordinals.begin();
          sort_segment(indices.subspan(first_edge), ordinals.subspan(first_edge));
        });
  }

  // Two counting sorts: by the leading bits of the ordinal, then by target.
  void sort_segment(std::span<const uint32_t> indices, std::span<const uint32_t> ordinals) {
    const uint64_t factor =
        (uint64_t{1} << (32 + kOrdinalSortBits)) / ordinal_layout_.shard_count / ordinal_layout_.stride;
    std::array<uint32_t, 1 << kOrdinalSortBits> cell_offsets{};
    sort_keys_.resize(ordinals.size());
    std::ranges::transform(ordinals, sort_keys_.begin(),
                           [factor](uint32_t ordinal) { return get_high_half(ordinal * factor); });
    count_keys(sort_keys_, cell_offsets.data());
    std::exclusive_scan(cell_offsets.begin(), cell_offsets.end(), cell_offsets.begin(), uint32_t{0});
    in_edges_.resize(indices.size());
    scatter_values(sort_keys_, cell_offsets.data(), in_edges_.data(),
                   [indices, ordinals, ranks = ranks_.data()](size_t i) {
                     return pack_key(ranks[indices[i]], ordinals[i]);
                   });

    std::ranges::transform(in_edges_, sort_keys_.begin(), get_high_half);
    Array<uint32_t> offsets(ranks_.size(), 0);
    count_keys(sort_keys_, offsets.data());
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), uint32_t{0});
    scatter_values(sort_keys_, offsets.data(),
                   sorter_.append_keys(indices.size(), memory_bytes_ * kSorterMemoryShare),
                   [edges = in_edges_.data()](size_t i) { return edges[i]; });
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
    std::ranges::transform(keys, in_edges_.begin(), std::bind_front(std::plus(), pack_key(index_offset, 0)));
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
  const IngestParameters& parameters_;
  ShardTransferBuilder<Key>* transfers_;
  size_t memory_bytes_;  // without that of `buckets_`
  OrdinalLayout ordinal_layout_;
  KeyCodec bucket_codec_;
  // (key, kNoVertex) for each source and then each looked-up sink, and then (target, source ordinal).
  BucketStore buckets_;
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
  Array<uint64_t> in_edges_;        // scratch space
  Array<uint32_t> sort_keys_;       // likewise
};

template <class Key>
IngestTaskResult build_shard_blobs(TaskContext& context, const IngestParameters& parameters) {
  if (!parameters.spec().has_time_order()) return ShardBuilder<Key>(context, parameters, nullptr).run_task();
  TaskContext edge_context = context;
  edge_context.memory_bytes *= 1 - parameters.transfer_memory_share();
  ShardTransferBuilder<Key> transfers(context, parameters, context.memory_bytes - edge_context.memory_bytes);
  IngestTaskResult result = ShardBuilder<Key>(edge_context, parameters, &transfers).run_task();
  *result.mutable_survivors() = transfers.write_transfers();
  return result;
}

}  // namespace

IngestTaskResult build_shard(TaskContext& context, const IngestParameters& parameters) {
  return parameters.transfers().has_text_ids() ? build_shard_blobs<AccountKey>(context, parameters)
                                               : build_shard_blobs<IntegerKey>(context, parameters);
}

}  // namespace roundtrip
