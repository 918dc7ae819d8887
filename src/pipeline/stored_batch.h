#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "pipeline/chunk_batch.h"
#include "pipeline/pipeline.pb.h"
#include "storage/file_system.h"

namespace roundtrip {

// A ChunkBatch whose bytes are in memory until they move to a file. Thread-safe.
class StoredBatch {
 public:
  // `memory_lease` is released with the memory.
  StoredBatch(ChunkBatch batch, std::shared_ptr<void> memory_lease);
  StoredBatch(const SavedBatch& saved, std::shared_ptr<File> file);

  const BlockIndex& get_index() const { return index_; }

  // Visits the blocks [first_block, end_block) of `destination`, each followed by kArrayPaddingBytes readable
  // bytes. Throws kCorrupt, or what the file throws.
  void visit_blocks(uint32_t destination, uint32_t first_block, uint32_t end_block,
                    const std::function<void(ByteSpan block)>& visit) const;

  // Keeps the bytes in memory for as long as the result exists. Null if they are only in the file.
  std::shared_ptr<const void> pin_memory() const;
  // Appends the bytes to `file`, whose size is `file_offset`, and returns their count. Call it once.
  uint64_t spill_bytes(std::shared_ptr<File> file, uint64_t file_offset);
  // Appends a copy to `file`.
  SavedBatch save_bytes(File& file) const;

 private:
  struct ResidentBytes {
    std::shared_ptr<void> memory_lease;
    Buffer bytes;
  };

  const BlockIndex index_;
  std::shared_ptr<const ResidentBytes> owned_bytes_;  // null once they are spilled
  const std::weak_ptr<const ResidentBytes> resident_bytes_;

  mutable std::mutex mutex_;
  std::shared_ptr<File> file_;
  uint64_t file_offset_ = 0;
  std::vector<uint32_t> block_checksums_;
};

}  // namespace roundtrip
