#include "exchange/spill_queue.h"

#include <atomic>

#include "base/hash.h"
#include "storage/spill_file.h"

namespace roundtrip {
namespace {

constexpr size_t kWriteBufferBytesMax = size_t{64} << 10;
// The disk space of read batches is released in units of one file.
constexpr uint64_t kFileBytesMax = uint64_t{256} << 20;
// The Buffer, its padding and the allocator's header.
constexpr size_t kBatchOverheadBytes = sizeof(Buffer) + kArrayPaddingBytes + 16;

// Spill files never outlive the process, so they have no magic or version.
struct RecordHeader {
  uint64_t size;
  uint64_t checksum;  // seeded with the record's offset
};

}  // namespace

SpillQueue::SpillFile::SpillFile(std::filesystem::path file_path)
    : path(std::move(file_path)), file(create_spill_file(path)) {}

SpillQueue::SpillFile::~SpillFile() {
  std::error_code ignored;  // the spill directory is removed when the worker ends
  std::filesystem::remove(path, ignored);
}

SpillQueue::SpillQueue(const std::filesystem::path& spill_directory, WorkerCounters& counters,
                       size_t memory_bytes)
    : spill_directory_(spill_directory),
      counters_(counters),
      write_buffer_bytes_(std::min(memory_bytes / 4, kWriteBufferBytesMax)),
      free_memory_bytes_(memory_bytes - write_buffer_bytes_) {}

bool SpillQueue::try_reserve_memory(size_t batch_size) {
  if (!files_.empty() || batch_size + kBatchOverheadBytes > free_memory_bytes_) return false;
  free_memory_bytes_ -= batch_size + kBatchOverheadBytes;
  return true;
}

void SpillQueue::push_batch(ByteSpan batch) {
  size_bytes_ += batch.size();
  if (!try_reserve_memory(batch.size())) return spill_batch(batch);
  batches_.emplace_back().reserve(batch.size());
  batches_.back().append(batch);
}

bool SpillQueue::try_pop_batch(Buffer& batch) {
  if (!batches_.empty()) {
    batch = std::move(batches_.front());
    batches_.pop_front();
    free_memory_bytes_ += batch.size() + kBatchOverheadBytes;
  } else if (!files_.empty()) {
    read_spilled_batch(batch);
  } else {
    return false;
  }
  size_bytes_ -= batch.size();
  return true;
}

void SpillQueue::spill_batch(ByteSpan batch) {
  if (files_.empty() || files_.back()->size >= kFileBytesMax) {
    static std::atomic<uint64_t> file_count = 0;
    flush_write_buffer();
    files_.push_back(std::make_unique<SpillFile>(spill_directory_ / fmt::format("queue-{}", file_count++)));
    write_buffer_.reserve(write_buffer_bytes_);
  }
  const RecordHeader header{batch.size(), compute_checksum(batch, files_.back()->size)};
  write_bytes({reinterpret_cast<const uint8_t*>(&header), sizeof(header)});
  write_bytes(batch);
  counters_.spilled_bytes.fetch_add(batch.size(), std::memory_order_relaxed);
}

void SpillQueue::write_bytes(ByteSpan bytes) {
  if (write_buffer_.size() + bytes.size() > write_buffer_bytes_) flush_write_buffer();
  if (bytes.size() > write_buffer_bytes_) {
    files_.back()->file->append(bytes);
  } else {
    write_buffer_.append(bytes);
  }
  files_.back()->size += bytes.size();
}

void SpillQueue::flush_write_buffer() {
  if (!write_buffer_.empty()) files_.back()->file->append(write_buffer_);
  write_buffer_.clear();
}

void SpillQueue::read_spilled_batch(Buffer& batch) {
  flush_write_buffer();
  SpillFile& source = *files_.front();
  RecordHeader header;
  source.file->read_at(source.read_offset, {reinterpret_cast<uint8_t*>(&header), sizeof(header)});
  const uint64_t batch_offset = source.read_offset + sizeof(header);
  const bool is_size_valid = header.size <= source.size - batch_offset;
  if (is_size_valid) {
    batch.resize(header.size);
    source.file->read_at(batch_offset, batch);
  }
  if (!is_size_valid || compute_checksum(batch, source.read_offset) != header.checksum) {
    throw Error(ErrorCode::kCorrupt, "the batch at offset {} of spill file {} fails its checksum",
                source.read_offset, source.path.string());
  }
  source.read_offset = batch_offset + header.size;
  if (source.read_offset == source.size) files_.erase(files_.begin());
}

}  // namespace roundtrip
