#pragma once

#include <span>

#include "exchange/spill_queue.h"
#include "ingest/account_stream.h"

namespace roundtrip {

// The edges that wait at the owner of their source, each as the source's index and the target's account. All
// are appended before the first is popped. What exceeds `memory_bytes` spills.
class EdgeQueue {
 public:
  // With this much memory, each batch has its own mapping, which is free for other uses once it is popped.
  static constexpr size_t kPreferredMemoryBytesMin = size_t{24} << 20;

  EdgeQueue(WorkerContext& context, size_t memory_bytes);

  void append_edge(uint32_t source_index, AccountView target) {
    const size_t size_max = sizeof(source_index) + AccountStream::get_encoded_size_max(target);
    if (static_cast<size_t>(batch_.end() - output_) < size_max) [[unlikely]] {
      start_batch(size_max);
    }
    uint8_t* record = output_;
    output_ = stream_.write_account(record + sizeof(source_index), target);
    store_unaligned(record, source_index);
  }
  void finish_appending();

  // Fills a prefix of both spans and returns its length, which is 0 only if the queue is empty. The accounts
  // are valid until the next call.
  size_t pop_edges(std::span<uint32_t> source_indices, std::span<AccountView> targets);

  // Without the batch that is being read or written.
  uint64_t get_size_bytes() const { return batches_.get_size_bytes(); }
  size_t get_memory_bytes() const {
    return batch_.capacity() + std::min<uint64_t>(get_size_bytes(), stored_bytes_max_);
  }

 private:
  void push_batch();
  void start_batch(size_t size_min);

  size_t batch_bytes_;
  size_t stored_bytes_max_;
  SpillQueue batches_;
  AccountStream stream_;
  Buffer batch_;
  uint8_t* output_ = nullptr;
  size_t read_offset_ = 0;
};

}  // namespace roundtrip
