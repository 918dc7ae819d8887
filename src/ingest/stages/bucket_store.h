// Divides the records of one shard into buckets by the order hash of an account, so that all further work on
// a bucket stays in the processor's cache. All records are written before the first is read. What exceeds the
// memory spills to one file.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/hash.h"
#include "pipeline/task.h"
#include "storage/file_system.h"

namespace roundtrip {

struct BucketPage {
  ByteSpan bytes;            // whole records, followed by kArrayPaddingBytes readable bytes
  const uint8_t* next_page;  // only for prefetching, which the hardware does not continue across pages
};

class BucketStore {
 public:
  // Returns the number of records.
  using PageVisitor = std::function<size_t(const BucketPage& page)>;

  // Of TaskContext::memory_bytes, the part that neither the store nor the arrays of one segment use.
  static constexpr double kUnusedMemoryShare = 0.16;
  // The TaskContext::memory_bytes with which records of `size_bytes` do not spill.
  static uint64_t estimate_task_memory_bytes(uint64_t size_bytes);

  BucketStore(TaskContext& context, uint64_t estimated_record_count);

  size_t get_bucket_count() const { return bucket_count_; }
  size_t get_bucket(auto key) const { return select_bucket(key.compute_order_hash(), bucket_count_); }

  // Returns space for a record of at most two keys and a few integers, followed by kArrayPaddingBytes
  // writable bytes.
  uint8_t* append_record(size_t bucket, size_t size) {
    Cursor& cursor = cursors_[bucket];
    if (static_cast<size_t>(cursor.limit - cursor.position) < size) [[unlikely]]
      start_page(bucket);
    __builtin_prefetch(cursor.position + kPrefetchDistanceBytes, 1);
    return std::exchange(cursor.position, cursor.position + size);
  }

  // Visits one segment of `bucket`: its pages from `page_index` on, in the order of writing, up to a limit
  // that only the bucket of a hub reaches. They are valid until the next call. Advances `page_index`, and
  // returns whether this is the last segment.
  bool read_segment(size_t bucket, size_t& page_index, const PageVisitor& visit);

 private:
  static constexpr size_t kPrefetchDistanceBytes = 128;

  // The free part of a bucket's open page; null if there is none.
  struct Cursor {
    uint8_t* position = nullptr;
    uint8_t* limit = nullptr;
  };
  struct SpilledPage {
    uint64_t offset;
    uint32_t size;
    uint32_t checksum;
  };
  struct Bucket {
    std::vector<SpilledPage> spilled_pages;  // precede `pages`
    std::vector<ByteSpan> pages;
  };

  void start_page(size_t bucket);
  void close_page(size_t bucket);
  void spill_pages();
  ByteSpan read_spilled_page(const SpilledPage& page);

  TaskContext& context_;
  size_t bucket_count_;
  Buffer arena_;  // its size is the part that pages occupy
  std::vector<Cursor> cursors_;
  std::vector<Bucket> buckets_;
  std::unique_ptr<File> spill_file_;
  uint64_t spilled_bytes_ = 0;
  std::vector<Buffer> segment_pages_;  // those that were spilled
};

// Decodes the records of `page` onto the ends of two arrays, with `read_record(const uint8_t*& input, First&,
// Second&)`. Returns their number.
template <class First, class Second>
size_t decode_page(const BucketPage& page, Array<First>& firsts, Array<Second>& seconds, auto read_record) {
  constexpr size_t kRecordBytesMin = 4;
  const auto [bytes, next_page] = page;
  const size_t old_size = firsts.size();
  First* first = firsts.extend(bytes.size() / kRecordBytesMin);
  Second* second = seconds.extend(bytes.size() / kRecordBytesMin);
  size_t count = 0;
  for (const uint8_t* input = bytes.data(); input < bytes.data() + bytes.size(); ++count) {
    __builtin_prefetch(next_page + (input - bytes.data()), 0, 2);
    read_record(input, first[count], second[count]);
  }
  firsts.resize(old_size + count);
  seconds.resize(old_size + count);
  return count;
}

}  // namespace roundtrip
