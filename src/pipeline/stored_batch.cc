#include "pipeline/stored_batch.h"

#include "base/hash.h"

namespace roundtrip {
namespace {

uint32_t compute_block_checksum(ByteSpan block) { return static_cast<uint32_t>(compute_checksum(block)); }

}  // namespace

StoredBatch::StoredBatch(ChunkBatch batch, std::shared_ptr<void> memory_lease)
    : index_(std::move(batch.index)),
      owned_bytes_(std::make_shared<ResidentBytes>(std::move(memory_lease), std::move(batch.bytes))),
      resident_bytes_(owned_bytes_) {}

void StoredBatch::visit_blocks(uint32_t destination, uint32_t first_block, uint32_t end_block,
                               const std::function<void(ByteSpan block)>& visit) const {
  const std::span<const uint32_t> offsets = index_.get_offsets(destination);
  if (const std::shared_ptr<const ResidentBytes> resident = resident_bytes_.lock()) {
    for (uint32_t block = first_block; block < end_block; ++block) {
      visit({resident->bytes.data() + offsets[block], resident->bytes.data() + offsets[block + 1]});
    }
    return;
  }
  std::unique_lock lock(mutex_);
  File& file = *file_;
  lock.unlock();
  Buffer bytes(offsets[end_block] - offsets[first_block]);
  file.read_at(file_offset_ + offsets[first_block], bytes);
  for (uint32_t block = first_block; block < end_block; ++block) {
    const ByteSpan block_bytes(&bytes[offsets[block] - offsets[first_block]],
                               offsets[block + 1] - offsets[block]);
    if (compute_block_checksum(block_bytes) != block_checksums_[index_.first_blocks[destination] + block]) {
      throw Error(ErrorCode::kCorrupt, "the spilled block at offset {} fails its checksum",
                  file_offset_ + offsets[block]);
    }
    visit(block_bytes);
  }
}

std::shared_ptr<const void> StoredBatch::pin_memory() const { return resident_bytes_.lock(); }

uint64_t StoredBatch::spill_bytes(std::shared_ptr<File> file, uint64_t file_offset) {
  const ByteSpan bytes = owned_bytes_->bytes;
  file->append(bytes);
  const std::lock_guard lock(mutex_);
  const std::vector<uint32_t>& offsets = index_.block_offsets;
  for (size_t block = 0; block + 1 < offsets.size(); ++block) {
    block_checksums_.push_back(
        compute_block_checksum(bytes.subspan(offsets[block], offsets[block + 1] - offsets[block])));
  }
  file_ = std::move(file);
  file_offset_ = file_offset;
  owned_bytes_.reset();
  return offsets.back();
}

}  // namespace roundtrip
