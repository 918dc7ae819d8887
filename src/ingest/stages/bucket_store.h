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

class BucketStore {
 public:
  // Of TaskContext::memory_bytes, the part that neither the store nor the arrays of one segment use.
  static size_t get_unused_memory_bytes(const TaskContext& context);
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

  // Decodes every record of `bucket` with `read_record(const uint8_t*& input, First&, Second&)`, and calls
  // `prepare_segments()`. Then calls `process_segment()` with consecutive records in the two arrays. Only the
  // bucket of a hub has several such segments, and is decoded twice.
  template <class First, class Second>
  void process_bucket(size_t bucket, Array<First>& firsts, Array<Second>& seconds, auto read_record,
                      auto prepare_segments, auto process_segment) {
    size_t page_index = 0;
    const auto load_segment = [&] {
      firsts.clear();
      seconds.clear();
      return read_segment(bucket, page_index, [&](ByteSpan page, const uint8_t* next_page) {
        return decode_page(page, next_page, firsts, seconds, read_record);
      });
    };
    size_t segment_count = 1;
    while (!load_segment()) ++segment_count;
    prepare_segments();
    page_index = 0;
    for (size_t segment = 0; segment < segment_count; ++segment) {
      if (segment_count > 1) load_segment();
      process_segment();
    }
  }

 private:
  // `page` holds whole records and is padded. Returns their number.
  using PageVisitor = std::function<size_t(ByteSpan page, const uint8_t* next_page)>;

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

  template <class First, class Second>
  static size_t decode_page(ByteSpan page, const uint8_t* next_page, Array<First>& firsts,
                            Array<Second>& seconds, auto read_record) {
    constexpr size_t kRecordBytesMin = 4;
    const size_t old_size = firsts.size();
    First* first = firsts.extend(page.size() / kRecordBytesMin);
    Second* second = seconds.extend(page.size() / kRecordBytesMin);
    size_t count = 0;
    for (const uint8_t* input = page.data(); input < page.data() + page.size(); ++count) {
      // The hardware prefetcher stops at the end of a page.
      __builtin_prefetch(next_page + (input - page.data()), 0, 2);
      read_record(input, first[count], second[count]);
    }
    firsts.resize(old_size + count);
    seconds.resize(old_size + count);
    return count;
  }

  // Visits pages from `page_index` on, which are valid until the next call. Advances `page_index`, and
  // returns whether the bucket has no more.
  bool read_segment(size_t bucket, size_t& page_index, const PageVisitor& visit);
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

}  // namespace roundtrip
