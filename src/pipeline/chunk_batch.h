#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/array.h"

namespace roundtrip {

// Where the blocks of a ChunkBatch are. Those of one destination are adjacent.
struct BlockIndex {
  std::vector<uint32_t> first_blocks;   // one per destination, and one more
  std::vector<uint32_t> block_offsets;  // one per block, and one more

  // The offsets of the blocks of `destination`, followed by the end of the last.
  std::span<const uint32_t> get_offsets(uint32_t destination) const {
    if (destination + size_t{1} >= first_blocks.size()) return std::span(block_offsets).first(1);
    return std::span(block_offsets)
        .subspan(first_blocks[destination], first_blocks[destination + 1] - first_blocks[destination] + 1);
  }
};

// The records that a ChunkWriter had buffered at one time, ordered by destination. The unit of spilling.
struct ChunkBatch {
  BlockIndex index;
  Buffer bytes;
};

}  // namespace roundtrip
