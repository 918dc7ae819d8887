// Packs the paths of one block into 64-bit words, so that testing a path for an account takes a few
// operations and no branch.
//
// The words of a path have one field for each vertex after the start vertex: the account's index plus one, or
// 0 past the path's end. One word holds depth 4 in a block of up to 65,535 accounts, and depth 3 in a block
// of up to 2 million.
#pragma once

#include <bit>

#include "results/cycle_graph.h"

namespace roundtrip {

class PathCodec {
 public:
  // A word has two fields or more.
  static constexpr size_t kWordCountMax = kEntryDepthMax / 2;

  struct FieldPosition {
    uint8_t word;
    uint8_t shift;
  };

  explicit PathCodec(uint32_t account_count) : field_bits_(std::bit_width(account_count | 1)) {
    const unsigned fields_per_word = 64 / field_bits_;
    for (unsigned field = 0; field < fields_per_word; ++field)
      low_bits_ |= uint64_t{1} << field * field_bits_;
    high_bits_ = low_bits_ << (field_bits_ - 1);
    for (unsigned depth = 1; depth <= kEntryDepthMax; ++depth) {
      positions_[depth] = {static_cast<uint8_t>((depth - 1) / fields_per_word),
                           static_cast<uint8_t>((depth - 1) % fields_per_word * field_bits_)};
    }
  }

  unsigned get_word_count(unsigned depth) const { return positions_[depth].word + 1U; }
  // The lowest and the highest bit of every field of a word.
  uint64_t get_low_bits() const { return low_bits_; }
  uint64_t get_high_bits() const { return high_bits_; }
  // The last field of a path of `depth`, in its last word.
  uint64_t get_field_mask(unsigned depth) const {
    return ((uint64_t{1} << field_bits_) - 1) << positions_[depth].shift;
  }

  // `depth` is at least 1, and at most that of `path`.
  uint32_t get_account(const uint64_t* path, unsigned depth) const {
    const auto [word, shift] = positions_[depth];
    return static_cast<uint32_t>((path[word] >> shift & ((uint64_t{1} << field_bits_) - 1)) - 1);
  }

  // A word with `account` in every field.
  uint64_t make_pattern(uint32_t account) const { return (uint64_t{account} + 1) * low_bits_; }
  // Non-zero if and only if a field of `word` has the account of `pattern`: only a field of the difference
  // that is 0 starts a borrow.
  uint64_t match_pattern(uint64_t word, uint64_t pattern) const {
    const uint64_t difference = word ^ pattern;
    return (difference - low_bits_) & ~difference & high_bits_;
  }

 private:
  unsigned field_bits_;
  uint64_t low_bits_ = 0;
  uint64_t high_bits_;
  std::array<FieldPosition, kCycleLengthMax> positions_{};  // by depth
};

// Paths are loaded and stored a vector at a time, so their arrays have room for this many after the last.
inline constexpr size_t kPathLaneCountMax = 8;

// The heads or the tails of a pairing, without the meeting vertex. Does not own its arrays.
struct HalfPaths {
  std::span<const uint64_t> get_path(size_t index) const { return {words + index * word_count, word_count}; }

  size_t count;
  unsigned depth;
  unsigned word_count;        // per path
  const uint64_t* edge_sums;  // see graph/digest.h; they include the edge to the meeting vertex
  const uint64_t* words;
};

// One list of simple paths for each of some entries or pairings.
struct PathLists {
  HalfPaths get_list(size_t index) const {
    return {offsets[index + 1] - offsets[index], depth, word_count, edge_sums.data() + offsets[index],
            words.data() + size_t{offsets[index]} * word_count};
  }
  // Makes room for `count` paths or more, and returns that number. Throws kCorrupt if `count` exceeds
  // `count_max`.
  size_t reserve_paths(size_t count, size_t count_max);

  unsigned depth = 0;       // the number of accounts that a path stores
  unsigned word_count = 1;  // per path
  Array<uint32_t> offsets;  // of each list and of the end, in paths
  Array<uint64_t> edge_sums;
  Array<uint64_t> words;
};

// The heads and the tails of `count` consecutive pairings of a set, from `first_index` on.
struct PairingBatch {
  HalfPaths get_paths(Direction side, size_t index) const {
    return lists[side]->get_list(first_lists[side] + index);
  }

  size_t first_index;
  size_t count;
  std::array<const PathLists*, 2> lists;  // by Direction
  std::array<size_t, 2> first_lists;
};

}  // namespace roundtrip
