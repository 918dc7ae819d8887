#pragma once

#include <functional>
#include <vector>

#include "base/array.h"

namespace roundtrip {

// Records in memory, as a list of pages per bucket.
class BucketPages {
 public:
  // Once `memory_bytes` are in use, append_record calls `release_pages`, which must call clear. If
  // that is null, the caller limits the memory.
  BucketPages(size_t bucket_count, size_t memory_bytes, std::function<void()> release_pages,
              size_t page_bytes_min = 128);

  // The most buckets that have pages of the full size.
  static size_t get_bucket_count_max(size_t memory_bytes);

  // Returns space for a record, followed by kArrayPaddingBytes writable bytes.
  uint8_t* append_record(size_t bucket, size_t size) {
    Cursor& cursor = cursors_[bucket];
    if (static_cast<size_t>(cursor.limit - cursor.position) < size) [[unlikely]]
      start_page(bucket, size);
    __builtin_prefetch(cursor.position + kPrefetchDistanceBytes, 1);
    return std::exchange(cursor.position, cursor.position + size);
  }

  // Each page holds whole records, and is padded.
  std::span<const ByteSpan> list_pages(size_t bucket);
  // Empties the bucket, whose pages later records of any bucket will use. No record exceeds a page.
  void release_bucket(size_t bucket);
  void clear();

  size_t get_page_bytes() const { return page_bytes_; }
  size_t get_used_bytes() const {
    return allocated_bytes_ - free_pages_.size() * (page_bytes_ + kArrayPaddingBytes);
  }

  // Calls `read_record(const uint8_t*& input)` for each record of `page`.
  static void visit_records(ByteSpan page, const uint8_t* next_page, auto read_record) {
    for (const uint8_t* input = page.data(); input < page.data() + page.size();) {
      // The hardware prefetcher stops at the end of a page.
      __builtin_prefetch(next_page + (input - page.data()), 0, 2);
      read_record(input);
    }
  }

 private:
  static constexpr size_t kPrefetchDistanceBytes = 128;

  // The free part of a bucket's open page; null if there is none.
  struct Cursor {
    uint8_t* position = nullptr;
    uint8_t* limit = nullptr;
  };

  uint8_t* allocate_page(size_t page_bytes);
  void start_page(size_t bucket, size_t record_bytes);
  void close_page(size_t bucket);

  size_t memory_bytes_;
  size_t page_bytes_;
  std::function<void()> release_pages_;
  std::vector<Buffer> slabs_;  // the size of each is the part that pages occupy
  size_t allocated_bytes_ = 0;
  std::vector<uint8_t*> free_pages_;
  std::vector<Cursor> cursors_;
  std::vector<std::vector<ByteSpan>> pages_;  // by bucket
};

}  // namespace roundtrip
