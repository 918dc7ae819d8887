#include "ingest/edge_queue.h"

namespace roundtrip {
namespace {

constexpr size_t kBatchCountMin = 4;
constexpr size_t kBatchBytesMax = EdgeQueue::kPreferredMemoryBytesMin / kBatchCountMin - kArrayPaddingBytes;

}  // namespace

EdgeQueue::EdgeQueue(WorkerContext& context, size_t memory_bytes)
    : batch_bytes_(std::min(memory_bytes / kBatchCountMin, kBatchBytesMax)),
      stored_bytes_max_(memory_bytes - batch_bytes_),
      batches_(context, stored_bytes_max_) {}

void EdgeQueue::push_batch() {
  batch_.resize(output_ - batch_.data());
  if (!batch_.empty()) batches_.move_batch(batch_);
}

void EdgeQueue::start_batch(size_t size_min) {
  push_batch();
  batch_.resize(std::max(batch_bytes_, size_min));
  output_ = batch_.data();
}

void EdgeQueue::finish_appending() {
  push_batch();
  batch_ = {};
  output_ = nullptr;
  stream_ = {};
}

size_t EdgeQueue::pop_edges(std::span<uint32_t> source_indices, std::span<AccountView> targets) {
  if (read_offset_ == batch_.size()) {
    read_offset_ = 0;
    if (!batches_.try_pop_batch(batch_)) batch_ = {};
  }
  const uint8_t* input = batch_.data() + read_offset_;
  const uint8_t* end = batch_.end();
  AccountStream stream = stream_;
  size_t count = 0;
  for (; count < targets.size() && input != end; ++count) {
    source_indices[count] = load_unaligned<uint32_t>(input);
    input += sizeof(uint32_t);
    targets[count] = stream.read_account(input, end);
  }
  read_offset_ = input - batch_.data();
  stream_ = stream;
  return count;
}

}  // namespace roundtrip
