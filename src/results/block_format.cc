#include "results/block_format.h"

namespace roundtrip {

void throw_malformed_block(const char* violation) {
  throw Error(ErrorCode::kCorrupt, "malformed segment block: {}", violation);
}

void write_block_header(std::span<uint8_t> block, uint8_t version) {
  const size_t payload_size = block.size() - sizeof(BlockHeader);
  check_invariant(payload_size <= kBlockPayloadBytesMax, "a block's payload fits the format");
  BlockHeader header{.version = version, .payload_size = static_cast<uint32_t>(payload_size)};
  store_unaligned(block.data(), header);
  header.checksum = compute_block_checksum(block);
  store_unaligned(block.data(), header);
}

size_t get_block_size(ByteSpan bytes) {
  const auto header = ByteReader(bytes).read_value<BlockHeader>();
  if (header.magic != BlockHeader{}.magic || header.payload_size > kBlockPayloadBytesMax) {
    throw Error(ErrorCode::kCorrupt, "data is not a segment block");
  }
  if (header.version < kBlockVersionMin || header.version > kBlockVersion) {
    throw Error(ErrorCode::kCorrupt, "segment block has format version {}; this release reads {} to {}",
                header.version, kBlockVersionMin, kBlockVersion);
  }
  return sizeof(BlockHeader) + header.payload_size;
}

ByteReader open_block_payload(ByteSpan block) {
  if (get_block_size(block) != block.size()) {
    throw Error(ErrorCode::kCorrupt, "segment block has {} bytes; its header says {}", block.size(),
                get_block_size(block));
  }
  if (load_unaligned<BlockHeader>(block.data()).checksum != compute_block_checksum(block)) {
    throw Error(ErrorCode::kCorrupt, "segment block of {} bytes fails its checksum", block.size());
  }
  return ByteReader(block.subspan(sizeof(BlockHeader)));
}

}  // namespace roundtrip
