// Divides the records of one shard, each a key and a 32-bit value, into buckets by the order hash, so that
// all further work on a bucket stays in the processor's cache. All records are written before the first is
// read. What exceeds the memory spills to one file.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/hash.h"
#include "ingest/stages/key_dictionary.h"
#include "pipeline/bucket_pages.h"
#include "pipeline/task.h"
#include "storage/file_system.h"

namespace roundtrip {

class BucketStore {
 public:
  // A key's bucket ascends with this many leading bits of its order hash, and depends on no others.
  static constexpr int kBucketBits = 11;

  // Of TaskContext::memory_bytes, the part that is free while records are written.
  static size_t get_work_memory_bytes(const TaskContext& context);
  // The part that is free while they are processed.
  static size_t get_unused_memory_bytes(const TaskContext& context);
  // The TaskContext::memory_bytes with which records of `size_bytes` do not spill.
  static uint64_t estimate_task_memory_bytes(uint64_t size_bytes);

  // `codec` can write every key.
  BucketStore(TaskContext& context, KeyCodec codec, uint64_t estimated_record_count);

  size_t get_bucket_count() const { return bucket_count_; }

  // Returns a function that stores (key, value) and returns the bucket. Unlike members, its copies stay in
  // registers while bytes are stored.
  auto get_appender() {
    return [&pages = pages_, codec = codec_, bucket_count = bucket_count_](auto key, uint32_t value) {
      const size_t bucket = (key.compute_order_hash() >> (64 - kBucketBits)) * bucket_count >> kBucketBits;
      uint8_t* output = pages.append_record(bucket, codec.get_encoded_size(key) + sizeof(value));
      store_unaligned(codec.write_key(output, key), value);
      return bucket;
    };
  }

  // Stores a record whose key is that of an earlier record of `bucket`, and will have `index` in the
  // dictionary. The bucket must be processed with AccountKey.
  void append_indexed_record(size_t bucket, uint32_t index, uint32_t value) {
    // No key has the token 0.
    uint8_t* output = pages_.append_record(bucket, codec_.get_token_width() + sizeof(index) + sizeof(value));
    store_unaligned(output, uint64_t{0});
    store_unaligned(output + codec_.get_token_width(), pack_key(value, index));
  }

  // Makes the keys of `bucket` the contents of `dictionary`, and calls `inspect_segment(indices in the
  // dictionary, values)` with consecutive records. Then calls `prepare_segments()`, and `process_segment`
  // like the first. Only the bucket of a hub has several such segments, and is decoded twice.
  template <class Key>
  void process_bucket(size_t bucket, KeyDictionary<Key>& dictionary, auto inspect_segment,
                      auto prepare_segments, auto process_segment) {
    size_t page_index = 0;
    const auto load_segment = [&] {
      return read_segment(bucket, page_index, [&](ByteSpan page, const uint8_t* next_page) {
        decode_page(page, next_page, dictionary);
      });
    };
    dictionary.clear();
    size_t segment_count = 0;
    for (bool is_last = false; !is_last; ++segment_count) {
      is_last = load_segment();
      inspect_segment(std::span(indices_), std::span(values_));
    }
    prepare_segments();
    page_index = 0;
    for (size_t segment = 0; segment < segment_count; ++segment) {
      if (segment_count > 1) load_segment();
      process_segment(std::span(indices_), std::span(values_));
    }
  }

 private:
  // `page` holds whole records and is padded.
  using PageVisitor = std::function<void(ByteSpan page, const uint8_t* next_page)>;

  struct SpilledPage {
    uint64_t offset;
    uint32_t size;
    uint32_t checksum;
  };

  template <class Key>
  void decode_page(ByteSpan page, const uint8_t* next_page, KeyDictionary<Key>& dictionary) {
    const size_t count_max = page.size() / (codec_.get_token_width() + sizeof(uint32_t));
    uint32_t* index = indices_.extend(count_max);
    uint32_t* value = values_.extend(count_max);
    BucketPages::visit_records(page, next_page, [&, codec = codec_](const uint8_t*& input) {
      if (std::is_same_v<Key, AccountKey> && codec.peek_token(input) == 0) {
        *index++ = load_unaligned<uint32_t>(input + codec.get_token_width());
        input += codec.get_token_width() + sizeof(uint32_t);
      } else {
        *index++ = dictionary.intern_key(codec.template read_key<Key>(input));
      }
      *value++ = load_unaligned<uint32_t>(std::exchange(input, input + sizeof(uint32_t)));
    });
    indices_.resize(index - indices_.data());
    values_.resize(indices_.size());
  }

  // Visits pages from `page_index` on, advances it, and returns whether the bucket has no more.
  bool read_segment(size_t bucket, size_t& page_index, const PageVisitor& visit);
  void spill_pages();
  Buffer read_spilled_page(const SpilledPage& page);

  TaskContext& context_;
  KeyCodec codec_;
  size_t bucket_count_;
  BucketPages pages_;
  std::vector<std::vector<SpilledPage>> spilled_pages_;  // by bucket; they precede `pages_`
  std::unique_ptr<File> spill_file_;
  uint64_t spilled_bytes_ = 0;

  // Of the current segment.
  Array<uint32_t> indices_;
  Array<uint32_t> values_;
};

}  // namespace roundtrip
