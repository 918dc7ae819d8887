// The rows of one partition and one direction, in memory. A row holds one vertex's distinct neighbors in
// descending order, so those ranked above a start vertex are a prefix. A vertex's key is its index in the
// partition.
//
// An array of offsets would cost a second cache miss per row. Consecutive ranks have similar degrees, the
// more so the higher they are (partition/vertex_order.h). So the keys form blocks on a logarithmic scale, and
// the rows of a block are padded to one size with vertex 0, which is above no start vertex. The table of
// blocks stays in the cache. Only a block with irregular degrees has offsets, so any order of the vertices is
// valid, and the padding never takes more memory than the offsets that it replaces.
#pragma once

#include <vector>

#include "graph/vertex.h"

namespace roundtrip {

class RowTable {
 public:
  // An octave of keys has 2^kBlockBitCount blocks. The first keys, those of the hubs, have one each and no
  // padding.
  static constexpr unsigned kBlockBitCount = 9;

  static constexpr uint32_t kShortRowSizeMax = 64;

  // Counted in neighbors, padding included. An edge's attributes can be stored at the same offset of another
  // array.
  struct Extent {
    uint64_t offset;
    uint32_t size;
  };

  RowTable() = default;
  // Key i has row i / n of piece i % n, of n pieces. Each piece has one offset per row and one more. The rows
  // are undefined until they are stored.
  RowTable(std::span<const Array<uint32_t>> piece_offsets, VertexCodec codec);

  static uint32_t get_block_index(uint32_t key) {
    const unsigned shift = std::bit_width(key >> (kBlockBitCount + 1));
    return (shift << kBlockBitCount) + (key >> shift);
  }
  Extent find_row(uint32_t key) const {
    const Block& block = blocks_[get_block_index(key)];
    const uint32_t* offset = &offsets_[(block.offset_origin + key) & -uint32_t{block.offset_origin != 0}];
    return {block.origin + uint64_t{key} * block.row_size + offset[0],
            block.row_size + offset[1] - offset[0]};
  }
  [[gnu::always_inline]] void prefetch_offset(uint32_t key) const {
    const uint32_t offset_origin = blocks_[get_block_index(key)].offset_origin;
    __builtin_prefetch(&offsets_[(offset_origin + key) & -uint32_t{offset_origin != 0}]);
  }
  // A summary of each block in one word: the byte offset that key 0's row would have, above one byte with the
  // row size. That byte exceeds kShortRowSizeMax if the rows are longer or irregular.
  const uint64_t* get_short_blocks() const { return short_blocks_.data(); }
  // In the table's VertexCodec, and padded.
  const uint8_t* get_neighbors() const { return neighbors_.data(); }
  size_t get_memory_bytes() const {
    return blocks_.size_bytes() + short_blocks_.size_bytes() + offsets_.size_bytes() + neighbors_.size();
  }

  // With the padding.
  std::span<uint8_t> get_row_bytes(uint32_t key) {
    const auto [offset, size] = find_row(key);
    return {neighbors_.data() + offset * codec_.get_width(), size_t{size} * codec_.get_width()};
  }
  // The same for consecutive rows.
  std::span<uint8_t> get_row_bytes(uint32_t first_key, uint32_t end_key) {
    if (first_key == end_key) return {};
    return {get_row_bytes(first_key).data(), std::to_address(get_row_bytes(end_key - 1).end())};
  }
  // Threads may store different rows at the same time.
  void store_row(uint32_t key, ByteSpan neighbors);
  // Without the padding, and hence without vertex 0.
  ByteSpan get_row_above_zero(uint32_t key) const;

 private:
  // A row's start is origin + key * row_size + its offset, and its size row_size + the distance to the next
  // offset. A regular block has the offsets 0 and 0 for every key, and an irregular one the row size 0.
  struct Block {
    uint64_t origin;  // modulo 2^64
    uint32_t row_size;
    uint32_t offset_origin;  // 0 if the block is regular; otherwise the index of key 0's offset, modulo 2^32
  };

  VertexCodec codec_;
  Array<Block> blocks_;
  Array<uint64_t> short_blocks_;
  Array<uint32_t> offsets_;  // within an irregular block: one per row and one more
  Buffer neighbors_;
};

}  // namespace roundtrip
