// A list of one partition's keys on the wire. It is short if the keys mostly ascend.
//
//   key_blocks = count:varint key_block*
//   key_block  = bit_count:u8 field*     the differences of 64 keys, modulo a power of two above all keys
#pragma once

#include "base/bytes.h"
#include "graph/graph.pb.h"

namespace roundtrip {

void append_key_blocks(const GraphLayout& layout, std::span<const uint32_t> keys, Buffer& output);
// Appends to `keys`. `input` is padded. Throws kCorrupt, also for a key that `partition` does not have.
void read_key_blocks(const GraphLayout& layout, uint32_t partition, ByteReader& input, Array<uint32_t>& keys);

}  // namespace roundtrip
