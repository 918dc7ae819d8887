#pragma once

#include <vector>

#include "base/bytes.h"
#include "pipeline/task.h"

namespace roundtrip {

// Writes a task's chunks of one channel; a channel has one writer. A record is never divided between blocks,
// and should be at most about 64 KiB, because a reader holds one block of every producing node. A codec may
// keep state from one record of a chunk to the next.
class ChunkWriter {
 public:
  ChunkWriter(TaskRuntime& runtime, uint32_t channel, uint32_t destination_count);

  // Returns space for one record of at most `max_size` bytes, followed by kArrayPaddingBytes writable ones.
  // It is valid until the next reserve for any destination.
  uint8_t* reserve(uint32_t destination, size_t max_size) {
    const Cursor& cursor = cursors_[destination];
    if (static_cast<size_t>(cursor.limit - cursor.position) <= max_size) [[unlikely]] {
      start_page(destination, max_size);
    }
    // The hardware prefetcher cannot follow one write stream per destination.
    __builtin_prefetch(cursor.position + kPrefetchDistanceBytes, 1);
    return cursor.position;
  }
  // Completes the record of the last reserve; `end` is the address after its last byte.
  void commit(uint32_t destination, uint8_t* end) { cursors_[destination].position = end; }

  void append_record(uint32_t destination, ByteSpan record) {
    commit(destination, std::ranges::copy(record, reserve(destination, record.size())).out);
  }
  // Appends each element as a record, so a block holds whole elements.
  template <class T>
  void append_values(uint32_t destination, std::span<const T> values) {
    const size_t step = std::max<size_t>((page_bytes_ - 1) / sizeof(T), 1);
    for (size_t first = 0; first < values.size(); first += step) {
      append_record(destination, {reinterpret_cast<const uint8_t*>(values.data() + first),
                                  std::min(step, values.size() - first) * sizeof(T)});
    }
  }

  // Required after the last record.
  void finish();
  // In bytes, by destination; complete after finish.
  const std::vector<uint64_t>& get_chunk_sizes() const { return chunk_sizes_; }

 private:
  static constexpr size_t kPrefetchDistanceBytes = 128;

  // The free part of a destination's open page; null if there is none.
  struct Cursor {
    uint8_t* position = nullptr;
    uint8_t* limit = nullptr;
  };

  void start_page(uint32_t destination, size_t max_size);
  void close_page(uint32_t destination);
  void flush_batch();

  TaskRuntime& runtime_;
  uint32_t channel_;
  size_t page_bytes_;
  Buffer buffer_;  // its size is the part that pages occupy
  std::vector<Cursor> cursors_;
  std::vector<uint64_t> chunk_sizes_;
  std::vector<std::vector<ByteSpan>> pages_;  // by destination
};

}  // namespace roundtrip
