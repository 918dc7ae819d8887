#include "results/block_stream.h"

#include <algorithm>

#include "results/block_format.h"

namespace roundtrip {
namespace {

constexpr size_t kReadBytes = 1 << 20;

// How many bytes are known to belong to the block that `bytes` starts.
size_t get_expected_size(ByteSpan bytes) {
  return bytes.size() < sizeof(BlockHeader) ? sizeof(BlockHeader) : get_block_size(bytes);
}

}  // namespace

bool BlockSplitter::append(ByteSpan bytes, const BlockVisitor& visit) {
  while (!bytes.empty()) {
    if (const size_t size = pending_.empty() ? get_expected_size(bytes) : SIZE_MAX; size <= bytes.size()) {
      if (!visit(bytes.first(size))) return false;
      bytes = bytes.subspan(size);
      continue;
    }
    const size_t size = std::min(bytes.size(), get_expected_size(pending_) - pending_.size());
    pending_.append(bytes.first(size));
    bytes = bytes.subspan(size);
    if (pending_.size() < get_expected_size(pending_)) continue;
    if (!visit(pending_)) return false;
    pending_.clear();
  }
  return true;
}

void BlockSplitter::finish() const {
  if (pending_.empty()) return;
  throw Error(ErrorCode::kCorrupt, "the segment ends after {} bytes of a block of {}", pending_.size(),
              get_expected_size(pending_));
}

bool visit_blocks(BlobSource& blobs, const BlobRef& segment, const BlockVisitor& visit,
                  uint64_t begin_offset) {
  BlockSplitter splitter;
  Buffer bytes;
  for (uint64_t offset = begin_offset; offset < segment.size(); offset += bytes.size()) {
    bytes.resize(std::min<uint64_t>(kReadBytes, segment.size() - offset));
    blobs.read_range(segment, offset, bytes);
    if (!splitter.append(bytes, visit)) return false;
  }
  splitter.finish();
  return true;
}

bool visit_block_subset(BlobSource& blobs, const BlobRef& segment, BlockSubset subset,
                        const BlockVisitor& visit) {
  if (subset.stride == 1) return visit_blocks(blobs, segment, visit);
  Buffer block;
  for (uint64_t index = 0, offset = 0; offset < segment.size(); ++index, offset += block.size()) {
    block.resize(sizeof(BlockHeader));
    blobs.read_range(segment, offset, block);
    block.resize(get_block_size(block));
    if (index % subset.stride != subset.first) continue;
    blobs.read_range(segment, offset, block);
    if (!visit(block)) return false;
  }
  return true;
}

}  // namespace roundtrip
