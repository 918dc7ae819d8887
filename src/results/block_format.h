// The bytes of a segment block. All integers are little-endian.
//
//   block   = "RTC" version:u8 payload_size:u32 checksum:u64 payload
//   payload = AccountList records
//
// The checksum is that of the payload, seeded with the first eight bytes of the block. In version 2 the
// records are bit fields (results/bit_stream.h), and `[x]` is a flag bit that is followed by x if it is 1:
//
//   records = group_count:varint group*
//   group   = [account] [head_length:4 tail_length:4] body
//                                   the start vertex, and the edge counts of a head and a tail, each if it
//                                   differs from that of the previous group
//   body    = nothing, if both lengths are 0: the self-loop of the start vertex
//           | account nodes nodes   the meeting vertex, the heads and the tails
//   nodes   = nothing at depth 0, where the root is implied
//           | (is_last:1 node)+
//   node    = 0:1 index             an earlier node of the same start vertex, direction and depth
//           | 1:1 account nodes     a new node and its predecessors
//   account = [index]               an earlier account, or else the next one of the list
//   index   = counts from 0 in the order of definition; its width is the bit width of the count so far
//
// Version 1, which is only read, has the same structure in whole bytes:
//
//   records = record*
//   record  = 0x00 account                      selects the start vertex of the following records
//           | 0x01                              the self-loop of the start vertex
//           | lengths:u8 account nodes nodes    a group; the high half of `lengths` is the head's
//   nodes   = (nothing at depth 0) | count:varint node*
//   node    = varint(2 * distance)              the node defined `distance` definitions before the last one
//           | varint(4 * count + 2 * known + 1) [account if known] node*
//                                               defines a node with `count` predecessors, which follow unless
//                                               they are the root; it is numbered after them
//   account = varint: 0 for the next account of the list, otherwise the distance back from that one
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "base/hash.h"

namespace roundtrip {

inline constexpr uint8_t kBlockVersionMin = 1;
inline constexpr uint8_t kBlockVersion = 2;
inline constexpr unsigned kHalfLengthBits = 4;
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

// Fills in the header of `block`, whose payload is complete.
void write_block_header(std::span<uint8_t> block, uint8_t version = kBlockVersion);

// The size of the block, header included, whose header `bytes` starts with. Throws kCorrupt.
size_t get_block_size(ByteSpan bytes);

// Throws kCorrupt unless `block` is one whole block with a valid checksum.
ByteReader open_block_payload(ByteSpan block);

}  // namespace roundtrip
