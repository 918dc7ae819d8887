#pragma once

#include <deque>
#include <memory>

#include "exchange/worker_context.h"
#include "storage/file_system.h"

namespace roundtrip {

// A first-in, first-out queue of batches that keeps at most `memory_bytes` in memory and the rest in a
// sequence of checksummed files in the worker's spill directory, each removed once it is read. Throws
// kDiskFull or kCorrupt, after which the queue must be discarded.
class SpillQueue {
 public:
  // `context` is a WorkerContext or a TaskContext.
  SpillQueue(const auto& context, size_t memory_bytes)
      : SpillQueue(context.spill_directory, context.counters, memory_bytes) {}
  SpillQueue(SpillQueue&&) = default;

  void push_batch(ByteSpan batch);
  // Moves the oldest batch to `batch`, or returns false if the queue is empty.
  bool try_pop_batch(Buffer& batch);
  uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  // A file of records: a RecordHeader, then the batch.
  struct SpillFile {
    explicit SpillFile(std::filesystem::path file_path);
    ~SpillFile();

    std::filesystem::path path;
    std::unique_ptr<File> file;
    uint64_t size = 0;  // includes write_buffer_, if this is the last file
    uint64_t read_offset = 0;
  };

  SpillQueue(const std::filesystem::path& spill_directory, WorkerCounters& counters, size_t memory_bytes);

  bool try_reserve_memory(size_t batch_size);
  void spill_batch(ByteSpan batch);
  void write_bytes(ByteSpan bytes);
  void flush_write_buffer();
  void read_spilled_batch(Buffer& batch);

  const std::filesystem::path& spill_directory_;
  WorkerCounters& counters_;
  size_t write_buffer_bytes_;
  size_t free_memory_bytes_;
  uint64_t size_bytes_ = 0;
  // Every batch in memory is older than every batch in a file.
  std::deque<Buffer> batches_;
  std::vector<std::unique_ptr<SpillFile>> files_;
  Buffer write_buffer_;
};

}  // namespace roundtrip
