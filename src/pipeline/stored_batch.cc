#include "pipeline/stored_batch.h"

#include "base/hash.h"

namespace roundtrip {
namespace {

uint32_t compute_block_checksum(ByteSpan block) { return static_cast<uint32_t>(compute_checksum(block)); }

std::vector<uint32_t> compute_block_checksums(const BlockIndex& index, ByteSpan bytes) {
  std::vector<uint32_t> checksums;
  const std::vector<uint32_t>& offsets = index.block_offsets;
  for (size_t block = 0; block + 1 < offsets.size(); ++block) {
    checksums.push_back(
        compute_block_checksum(bytes.subspan(offsets[block], offsets[block + 1] - offsets[block])));
  }
  return checksums;
}

}  // namespace

StoredBatch::StoredBatch(ChunkBatch batch, std::shared_ptr<void> memory_lease)
    : index_(std::move(batch.index)),
      owned_bytes_(std::make_shared<ResidentBytes>(std::move(memory_lease), std::move(batch.bytes))),
      resident_bytes_(owned_bytes_) {}

StoredBatch::StoredBatch(const SavedBatch& saved, std::shared_ptr<File> file)
    : index_{{saved.first_blocks().begin(), saved.first_blocks().end()},
             {saved.block_offsets().begin(), saved.block_offsets().end()}},
      file_(std::move(file)),
      file_offset_(saved.file_offset()),
      block_checksums_(saved.block_checksums().begin(), saved.block_checksums().end()) {}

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
  block_checksums_ = compute_block_checksums(index_, bytes);
  file_ = std::move(file);
  file_offset_ = file_offset;
  owned_bytes_.reset();
  return index_.block_offsets.back();
}

SavedBatch StoredBatch::save_bytes(File& file) const {
  SavedBatch saved;
  saved.set_file_offset(file.get_size());
  saved.mutable_first_blocks()->Assign(index_.first_blocks.begin(), index_.first_blocks.end());
  saved.mutable_block_offsets()->Assign(index_.block_offsets.begin(), index_.block_offsets.end());
  std::vector<uint32_t> checksums;
  if (const std::shared_ptr<const ResidentBytes> resident = resident_bytes_.lock()) {
    checksums = compute_block_checksums(index_, resident->bytes);
    file.append(resident->bytes);
  } else {
    std::unique_lock lock(mutex_);
    checksums = block_checksums_;
    lock.unlock();
    Buffer bytes(index_.block_offsets.back());
    file_->read_at(file_offset_, bytes);
    file.append(bytes);
  }
  saved.mutable_block_checksums()->Assign(checksums.begin(), checksums.end());
  return saved;
}

}  // namespace roundtrip
