// The bytes of a segment block. All integers are little-endian.
//
//   block   = "RTC" version:u8 payload_size:u32 checksum:u64 payload
//   payload = AccountList record*
//   record  = 0x00 account                      selects the start vertex of the following records
//           | 0x01                              the self-loop of the start vertex
//           | lengths:u8 account nodes nodes    a group: the meeting vertex, the heads and the tails; the two
//                                               halves of `lengths` are the edge counts of a head and a tail
//   nodes   = (nothing at depth 0, where the root is implied) | count:varint node*
//   node    = varint(2 * distance)              the node defined `distance` definitions before the last one
//           | varint(4 * count + 2 * known + 1) [account if known] node*
//                                               defines a node with `count` predecessors, which follow unless
//                                               they are the root; it is numbered after them
//   account = varint: 0 for the next account of the list, otherwise the distance back from that one
//
// The checksum is that of the payload, seeded with the first eight bytes of the block.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "base/hash.h"

namespace roundtrip {

inline constexpr uint8_t kBlockVersion = 1;
inline constexpr uint8_t kStartRecord = 0;
inline constexpr uint8_t kSelfLoopRecord = 1;
inline constexpr size_t kBlockPayloadBytesMax = size_t{1} << 30;

struct BlockHeader {
  std::array<char, 3> magic = {'R', 'T', 'C'};
  uint8_t version = kBlockVersion;
  uint32_t payload_size = 0;
  uint64_t checksum = 0;
};
static_assert(sizeof(BlockHeader) == 16);

inline uint64_t compute_block_checksum(ByteSpan block) {
  return compute_checksum(block.subspan(sizeof(BlockHeader)), load_unaligned<uint64_t>(block.data()));
}

}  // namespace roundtrip
