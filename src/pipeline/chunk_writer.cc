#include "pipeline/chunk_writer.h"

#include <algorithm>

namespace roundtrip {
namespace {

constexpr size_t kPageBytesMin = 256;
constexpr size_t kPageBytesMax = 32 << 10;
// The open pages are half empty when the buffer is full, so it has several per destination.
constexpr size_t kPagesPerDestination = 4;
// Adjacent pages are joined into blocks of up to this size.
constexpr size_t kBlockBytesMax = 64 << 10;

}  // namespace

ChunkWriter::ChunkWriter(TaskRuntime& runtime, uint32_t channel, uint32_t destination_count)
    : runtime_(runtime),
      channel_(channel),
      page_bytes_(std::clamp(
          std::bit_floor(runtime.get_batch_bytes() / kPagesPerDestination / std::max(destination_count, 1U)),
          kPageBytesMin, kPageBytesMax)),
      cursors_(destination_count),
      chunk_sizes_(destination_count),
      pages_(destination_count) {}

void ChunkWriter::finish() {
  flush_batch();
  buffer_ = {};
}

void ChunkWriter::start_page(uint32_t destination, size_t max_size) {
  close_page(destination);
  const size_t page_bytes = std::max(page_bytes_, max_size + 1);
  // The padding also keeps the cursors out of each other's cache sets.
  const size_t padded_bytes = page_bytes + kArrayPaddingBytes;
  if (buffer_.size() + padded_bytes > buffer_.capacity()) {
    flush_batch();
    buffer_.reserve(
        std::max({runtime_.get_batch_bytes(), padded_bytes, 2 * kPageBytesMin * cursors_.size()}));
  }
  uint8_t* page = buffer_.extend(padded_bytes);
  pages_[destination].emplace_back(page, 0);
  cursors_[destination] = {page, page + page_bytes};
}

void ChunkWriter::close_page(uint32_t destination) {
  const uint8_t* end = std::exchange(cursors_[destination], {}).position;
  if (end != nullptr) pages_[destination].back() = {pages_[destination].back().data(), end};
}

void ChunkWriter::flush_batch() {
  size_t total_bytes = 0;
  for (uint32_t destination = 0; destination < pages_.size(); ++destination) {
    close_page(destination);
    for (const ByteSpan page : pages_[destination]) {
      total_bytes += page.size();
      chunk_sizes_[destination] += page.size();
    }
  }
  check_invariant(total_bytes <= UINT32_MAX, "a record is smaller than 4 GiB");
  ChunkBatch batch;
  // Huge pages save page faults, and return to the operating system when the batch is spilled.
  batch.bytes.reserve_for_random_access(total_bytes);
  std::vector<uint32_t>& offsets = batch.index.block_offsets;
  for (std::vector<ByteSpan>& pages : pages_) {
    const size_t first_block = batch.index.first_blocks.emplace_back(offsets.size());
    for (const ByteSpan page : pages) {
      if (page.empty()) continue;
      if (offsets.size() == first_block ||
          batch.bytes.size() + page.size() > offsets.back() + kBlockBytesMax) {
        offsets.push_back(batch.bytes.size());
      }
      batch.bytes.append(page);
    }
    pages.clear();
  }
  batch.index.first_blocks.push_back(offsets.size());
  offsets.push_back(total_bytes);
  buffer_.clear();
  if (total_bytes > 0) runtime_.add_batch(channel_, std::move(batch));
}

}  // namespace roundtrip
