#include "graph/row_table.h"

#include "base/divider.h"

namespace roundtrip {
namespace {

// Reading more padding than this many neighbors would cost more than a row's offset.
constexpr double kRowPaddingMax = 8;

struct BlockSummary {
  uint64_t get_padding_count() const { return (end_key - first_key) * row_size_max - neighbor_count; }
  double get_row_padding() const {
    return static_cast<double>(get_padding_count()) / static_cast<double>(end_key - first_key);
  }

  uint64_t first_key = 0;
  uint64_t end_key = 0;
  uint64_t neighbor_count = 0;
  uint32_t row_size_max = 0;
  bool is_regular = false;
};

std::vector<BlockSummary> summarize_blocks(std::span<const Array<uint32_t>> piece_offsets) {
  const uint64_t piece_count = piece_offsets.size();
  uint64_t key_count = 0;
  for (uint64_t piece = 0; piece < piece_count; ++piece) {
    if (piece_offsets[piece].size() > 1)
      key_count = std::max(key_count, (piece_offsets[piece].size() - 2) * piece_count + piece + 1);
  }
  std::vector<BlockSummary> blocks;
  for (uint64_t key = 0; key < key_count; key = blocks.back().end_key)
    blocks.push_back(
        {key,
         std::min(key_count, key + (uint64_t{1} << std::bit_width(key >> (RowTable::kBlockBitCount + 1))))});
  for (uint64_t piece = 0; piece < piece_count; ++piece) {
    const std::span<const uint32_t> offsets = piece_offsets[piece];
    size_t row = 0;
    for (auto block = blocks.begin(); row + 1 < offsets.size(); ++block) {
      const size_t end_row =
          std::min<size_t>((block->end_key + piece_count - 1 - piece) / piece_count, offsets.size() - 1);
      block->neighbor_count += offsets[end_row] - offsets[row];
      uint32_t size_max = block->row_size_max;
      for (; row < end_row; ++row) size_max = std::max(size_max, offsets[row + 1] - offsets[row]);
      block->row_size_max = size_max;
    }
  }
  return blocks;
}

// Pads every block for which that saves memory, and then spends what is left of the pieces' offsets on the
// blocks that need the least padding.
void select_regular_blocks(std::vector<BlockSummary>& blocks, size_t vertex_bytes) {
  const auto get_added_bytes = [&](const BlockSummary& block) {
    return static_cast<int64_t>(block.get_padding_count() * vertex_bytes -
                                (block.end_key - block.first_key) * sizeof(uint32_t));
  };
  int64_t spare_bytes = 0;
  std::vector<BlockSummary*> candidates;
  for (BlockSummary& block : blocks) {
    block.is_regular = get_added_bytes(block) <= 0 || block.neighbor_count > UINT32_MAX;
    if (block.is_regular) spare_bytes -= get_added_bytes(block);
    if (!block.is_regular && block.get_row_padding() <= kRowPaddingMax) candidates.push_back(&block);
  }
  std::ranges::sort(candidates, {}, &BlockSummary::get_row_padding);
  for (BlockSummary* block : candidates) block->is_regular = (spare_bytes -= get_added_bytes(*block)) >= 0;
}

}  // namespace

RowTable::RowTable(std::span<const Array<uint32_t>> piece_offsets, VertexCodec codec) : codec_(codec) {
  std::vector<BlockSummary> summaries = summarize_blocks(piece_offsets);
  select_regular_blocks(summaries, codec.get_width());
  const Divider divider(static_cast<uint32_t>(piece_offsets.size()));
  uint64_t offset = 0;
  offsets_.assign(2, 0);
  for (const BlockSummary& block : summaries) {
    if (block.is_regular) {
      blocks_.push_back({offset - block.first_key * block.row_size_max, block.row_size_max, 0});
      offset += block.neighbor_count + block.get_padding_count();
      continue;
    }
    if (offsets_.size() == block.first_key) offsets_.push_back(0);
    blocks_.push_back({offset, 0, static_cast<uint32_t>(offsets_.size() - block.first_key)});
    offset += block.neighbor_count;
    offsets_.push_back(0);
    for (uint64_t key = block.first_key; key < block.end_key; ++key) {
      const Array<uint32_t>& offsets = piece_offsets[divider.get_remainder(key)];
      const size_t row = divider.get_quotient(key);
      offsets_.push_back(offsets_.back() + (row + 1 < offsets.size() ? offsets[row + 1] - offsets[row] : 0));
    }
  }
  for (const Block& block : blocks_) {
    const bool is_short = block.offset_origin == 0 && block.row_size <= kShortRowSizeMax;
    short_blocks_.push_back(is_short ? block.origin * codec.get_width() << 8 | block.row_size : UINT8_MAX);
  }
  neighbors_.reserve_for_random_access(offset * codec.get_width() + 1);
  neighbors_.resize(offset * codec.get_width());
}

void RowTable::store_row(uint32_t key, ByteSpan neighbors) {
  const std::span<uint8_t> row = get_row_bytes(key);
  std::fill(std::ranges::copy(neighbors, row.begin()).out, row.end(), 0);
}

ByteSpan RowTable::get_row_above_zero(uint32_t key) const {
  auto [offset, size] = find_row(key);
  const uint8_t* const row = neighbors_.data() + offset * codec_.get_width();
  while (size > 0 && codec_.load_vertex(row, size - 1) == 0) --size;
  return {row, size_t{size} * codec_.get_width()};
}

}  // namespace roundtrip
