// The bytes of a segment block. All integers are little-endian.
//
//   block   = "RTC" version:u8 payload_size:u32 checksum:u64 payload
//   payload = accounts graph
//
// The checksum is that of the payload, seeded with the first eight bytes of the block. `accounts` is a list
// of results/accounts/account_packing.h; before version 5 it never has groups. Versions 3 and 5 store the
// columns of a CycleGraph. `[x]` is a flag bit that is followed by x if it is 1.
//
//   graph   = column                the account of each start vertex, entry and pairing, in that order
//             start_count:varint
//             column                the start index of each self-loop
//             side side set*
//   side    = (entry_count:varint lists)* 0:varint       the layers from depth 1, with the predecessors
//   set     = head_depth:4 tail_depth:4 column lists lists       start indexes, heads and tails;
//                                   the last two only if their depth is above 0
//   lists   = column                of indexes into one layer; at depth 0, each is a list by itself
//   column  = count:varint chunk*   in bit fields (results/bit_stream.h), up to a whole byte
//   chunk   = is_last:n             only in `lists` of a depth above 0
//             is_explicit:n         n is 48, or the number of remaining indexes
//             width:5 [bias_width:5 bias:bias_width] (field:width)*     only if an index is explicit
//
// With m as the greatest earlier index of the column, or -1, an explicit index is m + bias - field, and any
// other is m + 1.
//
// Versions 1 and 2 are only read, and have records in place of `graph`. Those of version 2 are bit fields:
//
//   records = pairing_count:varint pairing*
//   pairing = [account] [head_length:4 tail_length:4] body
//                                   the start vertex, and the edge counts of a head and a tail, each if it
//                                   differs from that of the previous pairing
//   body    = nothing, if both lengths are 0: the self-loop of the start vertex
//           | account entries entries
//                                   the meeting vertex, the heads and the tails
//   entries = nothing at depth 0, where the root is implied
//           | (is_last:1 entry)+
//   entry   = 0:1 index             an earlier entry of the same start vertex, direction and depth
//           | 1:1 account entries   a new entry and its predecessors
//   account = [index]               an earlier account, or else the next one of the list
//   index   = counts from 0 in the order of definition; its width is the bit width of the count so far
//
// Version 1 has the same structure in whole bytes:
//
//   records = record*
//   record  = 0x00 account                      selects the start vertex of the following records
//           | 0x01                              the self-loop of the start vertex
//           | lengths:u8 account entries entries
//                                               a pairing; the high half of `lengths` is the head's
//   entries = (nothing at depth 0) | count:varint entry*
//   entry   = varint(2 * distance)              the entry defined `distance` definitions before the last one
//           | varint(4 * count + 2 * known + 1) [account if known] entry*
//                                               defines an entry with `count` predecessors, which follow
//                                               unless they are the root; it is numbered after them
//   account = varint: 0 for the next account of the list, otherwise the distance back from that one
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "base/hash.h"

namespace roundtrip {

inline constexpr uint8_t kBlockVersionMin = 1;
inline constexpr uint8_t kColumnBlockVersionMin = 3;
inline constexpr uint8_t kBlockVersion = 5;
// The blocks of a time-ordered job; see results/witness/witness_block.h.
inline constexpr uint8_t kWitnessBlockVersion = 4;
inline constexpr unsigned kHalfLengthBits = 4;
inline constexpr unsigned kFieldWidthBits = 5;
inline constexpr size_t kColumnChunkSize = 48;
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

// `block` has a whole header.
inline bool is_witness_block(ByteSpan block) {
  return load_unaligned<BlockHeader>(block.data()).version == kWitnessBlockVersion;
}

[[noreturn]] void throw_malformed_block(const char* violation);

inline void check_block_format(bool condition, const char* violation) {
  if (!condition) throw_malformed_block(violation);
}

// Fills in the header of `block`, whose payload is complete.
void write_block_header(std::span<uint8_t> block, uint8_t version = kBlockVersion);

// The size of the block, header included, whose header `bytes` starts with. Throws kCorrupt.
size_t get_block_size(ByteSpan bytes);

// Throws kCorrupt unless `block` is one whole block with a valid checksum.
ByteReader open_block_payload(ByteSpan block);

}  // namespace roundtrip
