// Numbers the sources of one shard by their order hash, a bucket at a time, and forwards their edges in that
// order, so that a source index takes about one byte.
#include <optional>

#include "ingest/stages/bucket_store.h"
#include "ingest/stages/counting_sort.h"
#include "ingest/stages/key_chunks.h"
#include "ingest/stages/key_dictionary.h"
#include "ingest/stages/large_chunks.h"
#include "ingest/stages/tasks.h"

namespace roundtrip {
namespace {

// Reading text that was only just unpacked would stall, so the keys are unpacked in groups.
template <class Key>
void select_shards(std::span<const Key> keys, uint32_t shard_count, uint32_t* shards) {
  constexpr size_t kGroupSize = std::is_same_v<Key, IntegerKey> ? 1 : 16;
  std::array<AccountTextBuffer, kGroupSize> texts;
  std::array<std::optional<AccountView>, kGroupSize> accounts;
  for (size_t first = 0; first < keys.size(); first += kGroupSize) {
    const size_t count = std::min(kGroupSize, keys.size() - first);
    for (size_t i = 0; i < count; ++i) accounts[i] = keys[first + i].unpack_account(texts[i]);
    for (size_t i = 0; i < count; ++i)
      shards[first + i] = select_bucket(accounts[i]->compute_hash(), shard_count);
  }
}

template <class Key>
class SourceNumberer {
 public:
  SourceNumberer(TaskContext& context, const IngestParameters& parameters)
      : context_(context),
        bucket_codec_(parameters.transfers().token_width()),
        buckets_(context, parameters.transfers().count() / parameters.shard_count()),
        dictionary_(BucketStore::get_unused_memory_bytes(context)),
        edge_writer_(context.runtime, kEdgeChannel, parameters.shard_count()),
        account_writer_(context.runtime, kAccountChannel, 1),
        last_source_indices_(parameters.shard_count(), 0) {}

  IngestTaskResult run_task() {
    receive_transfers();
    for (size_t bucket = 0; bucket < buckets_.get_bucket_count(); ++bucket) process_bucket(bucket);
    edge_writer_.finish();
    account_writer_.finish();
    IngestTaskResult result;
    report_large_chunks(edge_writer_, result);
    return result;
  }

 private:
  void receive_transfers() {
    const auto store_transfer = [&buckets = buckets_, codec = bucket_codec_](Key source, RecordTail& tail) {
      const Key target = tail.codec.read_key<Key>(tail.input);
      uint8_t* output = buckets.append_record(
          buckets.get_bucket(source), codec.get_encoded_size(source) + codec.get_encoded_size(target));
      codec.write_key(codec.write_key(output, source), target);
    };
    read_key_records<Key>(context_.runtime, kEdgeChannel, context_.task_index, store_transfer);
  }

  void process_bucket(size_t bucket) {
    const auto read_transfer = [this, codec = bucket_codec_](const uint8_t*& input, uint32_t& index,
                                                             Key& target) {
      index = dictionary_.intern_key(codec.template read_key<Key>(input));
      target = codec.template read_key<Key>(input);
    };
    Array<uint32_t> sorted_indices;
    const auto number_accounts = [&] {
      sorted_indices = dictionary_.list_sorted_indices();
      for (const uint32_t index : sorted_indices) account_writer_.append_key(0, dictionary_.get_key(index));
    };
    dictionary_.clear();
    buckets_.process_bucket(bucket, indices_, targets_, read_transfer, number_accounts, [&] {
      sort_segment(sorted_indices);
      forward_segment();
    });
    first_source_index_ += dictionary_.size();
  }

  void sort_segment(const Array<uint32_t>& sorted_indices) {
    Array<uint32_t> offsets = compute_group_offsets(indices_, sorted_indices);
    source_steps_.assign(targets_.size() + 1, 0);
    for (const uint32_t offset : offsets) ++source_steps_[offset];
    sorted_targets_.resize(targets_.size());
    const Key* target = targets_.data();
    for (const uint32_t index : indices_) sorted_targets_[offsets[index]++] = *target++;
  }

  void forward_segment() {
    uint64_t token_bits = 0;
    for (const Key target : targets_) token_bits |= target.get_token();
    const KeyCodec codec = edge_writer_.select_codec(token_bits);
    Array<uint32_t>& shards = indices_;
    select_shards<Key>(sorted_targets_, last_source_indices_.size(), shards.data());
    // Without these copies, every store of a byte would reload the members.
    uint32_t* const last_source_indices = last_source_indices_.data();
    const uint32_t* step = source_steps_.data();
    const Key* next_target = sorted_targets_.data();
    uint32_t source_index = first_source_index_ - 1;
    for (const uint32_t shard : shards) {
      const Key target = *next_target++;
      source_index += *step++;
      const uint32_t difference = source_index - std::exchange(last_source_indices[shard], source_index);
      uint8_t* output = edge_writer_.reserve(shard, codec.get_encoded_size(target) + kVarintBytesMax);
      edge_writer_.commit(shard, write_varint(codec.write_key(output, target), difference));
    }
  }

  TaskContext& context_;
  KeyCodec bucket_codec_;
  BucketStore buckets_;  // (source key, target key), by source
  KeyDictionary<Key> dictionary_;
  KeyChunkWriter edge_writer_;
  KeyChunkWriter account_writer_;
  Array<uint32_t> last_source_indices_;  // by target shard
  uint32_t first_source_index_ = 0;      // of the current bucket

  // Of the current segment.
  Array<uint32_t> indices_;  // of the sources in `dictionary_`
  Array<Key> targets_;
  Array<Key> sorted_targets_;     // by ascending source
  Array<uint32_t> source_steps_;  // how many sources start at each of `sorted_targets_`
};

}  // namespace

IngestTaskResult number_sources(TaskContext& context, const IngestParameters& parameters) {
  return parameters.transfers().has_text_ids() ? SourceNumberer<AccountKey>(context, parameters).run_task()
                                               : SourceNumberer<IntegerKey>(context, parameters).run_task();
}

}  // namespace roundtrip
