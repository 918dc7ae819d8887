// Packs the paths of one block into 64-bit words, so that testing a path for an account takes a few
// operations and no branch.
//
// A path is its edge sum (graph/digest.h) and then its account words. Those have one field for each vertex
// after the start vertex: the account's index plus one, or 0 past the path's end. A block of up to 65,535
// accounts and depth 4, or 2 million and depth 3, needs one account word.
#pragma once

#include <bit>

#include "results/cycle_graph.h"

namespace roundtrip {

class PathCodec {
 public:
  static constexpr size_t kStrideMin = 2;
  // A word has two fields or more, and a path at most kCycleLengthMax - 2.
  static constexpr size_t kStrideMax = kCycleLengthMax / 2;

  struct FieldPosition {
    uint8_t word;
    uint8_t shift;
  };

  explicit PathCodec(uint32_t account_count = 0, unsigned depth_max = 0)
      : field_bits_(std::bit_width(account_count | 1)) {
    const unsigned fields_per_word = 64 / field_bits_;
    for (unsigned field = 0; field < fields_per_word; ++field)
      low_bits_ |= uint64_t{1} << field * field_bits_;
    high_bits_ = low_bits_ << (field_bits_ - 1);
    for (unsigned depth = 1; depth <= depth_max; ++depth) {
      positions_[depth] = {static_cast<uint8_t>(1 + (depth - 1) / fields_per_word),
                           static_cast<uint8_t>((depth - 1) % fields_per_word * field_bits_)};
    }
    stride_ = std::max<size_t>(kStrideMin, positions_[depth_max].word + 1);
  }

  // The number of words per path.
  size_t get_stride() const { return stride_; }
  // The lowest and the highest bit of every field of a word.
  uint64_t get_low_bits() const { return low_bits_; }
  uint64_t get_high_bits() const { return high_bits_; }
  FieldPosition get_position(unsigned depth) const { return positions_[depth]; }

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
  bool has_account(const uint64_t* path, uint32_t account) const {
    uint64_t matches = 0;
    for (size_t word = 1; word < stride_; ++word) matches |= match_pattern(path[word], make_pattern(account));
    return matches != 0;
  }

 private:
  unsigned field_bits_;
  size_t stride_;
  uint64_t low_bits_ = 0;
  uint64_t high_bits_;
  std::array<FieldPosition, kCycleLengthMax> positions_{};  // by depth
};

// The heads or the tails of a group, without the meeting vertex. Their edge sums include the edge to it.
struct HalfPaths {
  size_t count = 0;
  unsigned depth = 0;
  Array<uint64_t> words;
};

}  // namespace roundtrip
