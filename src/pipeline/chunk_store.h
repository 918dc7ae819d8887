// The chunks of a node's finished tasks. They use the memory that nothing else needs, and the oldest move to
// unnamed files that are never synced. Thread-safe.
#pragma once

#include <atomic>
#include <deque>
#include <map>

#include "pipeline/pipeline.pb.h"
#include "pipeline/stored_batch.h"
#include "pipeline/task.h"

namespace roundtrip {

// By channel, in the order of writing.
using TaskChunks = std::map<uint32_t, std::vector<std::shared_ptr<StoredBatch>>>;

// The blocks that answer one PullRequest.
struct BlockSelection {
  struct Range {
    uint32_t producer;
    std::shared_ptr<const StoredBatch> batch;
    std::shared_ptr<const void> memory_pin;
    uint32_t first_block;
    uint32_t end_block;
  };

  uint32_t destination = 0;
  std::vector<Range> ranges;
  uint64_t size_bytes = 0;
  std::optional<PullRequest> remainder;

  bool is_in_memory() const;
  // Throws as StoredBatch::visit_blocks does.
  void visit_blocks(const ChunkVisitor& visit) const;
};

class ChunkStore {
 public:
  // Returns a lease on that much of the node's memory, or null if it is not free.
  using MemoryAllocator = std::function<std::shared_ptr<void>(uint64_t bytes)>;

  ChunkStore(std::filesystem::path spill_directory, MemoryAllocator try_acquire_memory)
      : spill_directory_(std::move(spill_directory)), try_acquire_memory_(std::move(try_acquire_memory)) {}

  // These two may write to the disk, and throw what the file system throws.
  std::shared_ptr<StoredBatch> store_batch(ChunkBatch batch);
  // Returns false if no batch is in memory.
  bool try_spill_oldest_batch();

  // Makes the chunks readable, instead of those of an earlier execution.
  void publish_chunks(uint64_t stage_id, uint32_t task_index, TaskChunks chunks);
  // Returns the chunks by task index, so that the caller chooses the thread that frees them.
  std::map<uint32_t, TaskChunks> extract_stage(uint64_t stage_id);

  // Does not block. Throws kNotFound if the first producer's chunks are not here. A later one that is missing
  // begins the remainder: a failure counts against the first, which a restarted node may already have
  // computed again.
  BlockSelection select_blocks(const PullRequest& request) const;

  // Since construction.
  uint64_t get_spilled_bytes() const { return spilled_bytes_; }

 private:
  void spill_batch(StoredBatch& batch);
  // Requires `mutex_`. Nothing if the producer's chunks are not here.
  std::optional<std::span<const std::shared_ptr<StoredBatch>>> find_batches(const PullRequest& request,
                                                                            uint32_t producer) const;

  const std::filesystem::path spill_directory_;
  const MemoryAllocator try_acquire_memory_;
  std::atomic<uint64_t> spilled_bytes_ = 0;

  mutable std::mutex mutex_;
  std::map<uint64_t, std::map<uint32_t, TaskChunks>> chunks_by_stage_;
  std::deque<std::weak_ptr<StoredBatch>> resident_batches_;  // oldest first

  std::mutex file_mutex_;
  std::weak_ptr<File> file_;  // a file ends with its last batch
  uint64_t file_size_ = 0;
};

}  // namespace roundtrip
