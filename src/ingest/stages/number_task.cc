// Numbers the sources of one shard by their order hash, a bucket at a time, and forwards their edges in that
// order, so that a source index takes about one byte.
#include "ingest/stages/bucket_store.h"
#include "ingest/stages/counting_sort.h"
#include "ingest/stages/key_chunks.h"
#include "ingest/stages/key_dictionary.h"
#include "ingest/stages/tasks.h"

namespace roundtrip {
namespace {

class SourceNumberer {
 public:
  SourceNumberer(TaskContext& context, const IngestParameters& parameters)
      : context_(context),
        bucket_codec_(parameters.transfers().token_width()),
        buckets_(context, parameters.transfers().count() / parameters.shard_count()),
        dictionary_(context.memory_bytes * BucketStore::kUnusedMemoryShare),
        edge_writer_(context.runtime, kEdgeChannel, parameters.shard_count()),
        account_writer_(context.runtime, kAccountChannel, 1),
        last_source_indices_(parameters.shard_count(), 0) {}

  void run_task() {
    receive_transfers();
    for (size_t bucket = 0; bucket < buckets_.get_bucket_count(); ++bucket) process_bucket(bucket);
    edge_writer_.finish();
    account_writer_.finish();
  }

 private:
  void receive_transfers() {
    const auto store_transfer = [&buckets = buckets_, codec = bucket_codec_](AccountKey source,
                                                                             RecordTail& tail) {
      const AccountKey target = tail.codec.read_key(tail.input);
      uint8_t* output = buckets.append_record(
          buckets.get_bucket(source), codec.get_encoded_size(source) + codec.get_encoded_size(target));
      codec.write_key(codec.write_key(output, source), target);
    };
    read_key_records(context_.runtime, kEdgeChannel, context_.task_index, store_transfer);
  }

  void process_bucket(size_t bucket) {
    dictionary_.clear();
    size_t page_index = 0;
    size_t segment_count = 1;
    while (!load_segment(bucket, page_index)) ++segment_count;
    number_accounts();
    page_index = 0;
    for (size_t segment = 0; segment < segment_count; ++segment) {
      if (segment_count > 1) load_segment(bucket, page_index);
      sort_segment();
      forward_segment();
    }
    first_source_index_ += dictionary_.size();
  }

  // Returns whether it was the bucket's last.
  bool load_segment(size_t bucket, size_t& page_index) {
    sources_.clear();
    targets_.clear();
    const bool is_last = buckets_.read_segment(bucket, page_index, [this](ByteSpan page) {
      return decode_page(
          page, sources_, targets_,
          [codec = bucket_codec_](const uint8_t*& input, AccountKey& source, AccountKey& target) {
            source = codec.read_key(input);
            target = codec.read_key(input);
          });
    });
    dictionary_.intern_keys(sources_, indices_);
    return is_last;
  }

  void number_accounts() {
    ranks_.resize(dictionary_.size());
    uint32_t rank = 0;
    for (const uint32_t index : dictionary_.list_sorted_indices()) {
      ranks_[index] = rank++;
      account_writer_.append_key(0, dictionary_.get_key(index));
    }
  }

  void sort_segment() {
    for (uint32_t& index : indices_) index = ranks_[index];
    order_.resize(indices_.size());
    sort_by_counting(indices_, ranks_.size(),
                     [order = order_.data()](size_t row, size_t sorted_row) { order[sorted_row] = row; });
  }

  void forward_segment() {
    const KeyCodec codec = edge_writer_.select_codec(targets_);
    // Without these copies, every store of a byte would reload the members.
    const std::span last_source_indices(last_source_indices_);
    const AccountKey* targets = targets_.data();
    const uint32_t* ranks = indices_.data();
    const uint32_t first_source_index = first_source_index_;
    AccountKey::TextBuffer text;
    for (const uint32_t row : order_) {
      const AccountKey target = targets[row];
      const uint32_t shard =
          select_bucket(target.unpack_account(text).compute_hash(), last_source_indices.size());
      const uint32_t source_index = first_source_index + ranks[row];
      const uint32_t difference = source_index - std::exchange(last_source_indices[shard], source_index);
      uint8_t* output = edge_writer_.reserve(shard, codec.get_encoded_size(target) + kVarintBytesMax);
      edge_writer_.commit(shard, write_varint(codec.write_key(output, target), difference));
    }
  }

  TaskContext& context_;
  KeyCodec bucket_codec_;
  BucketStore buckets_;  // (source key, target key), by source
  KeyDictionary dictionary_;
  KeyChunkWriter edge_writer_;
  KeyChunkWriter account_writer_;
  Array<uint32_t> last_source_indices_;  // by target shard

  // Of the current bucket.
  uint32_t first_source_index_ = 0;
  Array<uint32_t> ranks_;  // by index in `dictionary_`

  // Of the current segment.
  Array<AccountKey> sources_;
  Array<AccountKey> targets_;
  Array<uint32_t> indices_;  // of the sources in `dictionary_`; after sort_segment, their ranks
  Array<uint32_t> order_;    // the rows by ascending rank
};

}  // namespace

IngestTaskResult number_sources(TaskContext& context, const IngestParameters& parameters) {
  SourceNumberer(context, parameters).run_task();
  return {};
}

}  // namespace roundtrip
