// The lengths of consecutive rows in unary: a 0 bit for each neighbor, and a 1 bit at the end of each row.
// That takes 11 bits for an ordinary row and 3 or 4 for a filtered one, and finds the row of a neighbor by
// counting bits.
#pragma once

#include <array>

#include "base/bytes.h"

namespace roundtrip {

// The position of the set bit of `word` that has `rank` set bits below it. Has no branch.
inline unsigned select_bit(uint64_t word, unsigned rank) {
  static constexpr auto kPositions = [] {  // by byte and rank
    std::array<std::array<uint8_t, 8>, 256> positions{};
    for (unsigned byte = 0; byte < positions.size(); ++byte) {
      for (unsigned bits = byte, i = 0; bits != 0; bits &= bits - 1)
        positions[byte][i++] = std::countr_zero(bits);
    }
    return positions;
  }();
  constexpr uint64_t kLowBits = 0x0101010101010101;
  uint64_t sums = word - (word >> 1 & 0x55 * kLowBits);
  sums = (sums & 0x33 * kLowBits) + (sums >> 2 & 0x33 * kLowBits);
  sums =
      ((sums + (sums >> 4)) & 0x0F * kLowBits) * kLowBits;  // byte i counts the set bits of the bytes up to i
  const unsigned shift = 8 * std::popcount(((rank | 0x80) * kLowBits - sums) & 0x80 * kLowBits);
  return shift + kPositions[word >> shift & 0xFF][rank - (sums << 8 >> shift & 0xFF)];
}

// Finds the bits that equal `kValue`, from a position on, in padded bits that are known to have them.
template <bool kValue>
class BitFinder {
 public:
  BitFinder(const uint8_t* bits, size_t position) : bits_(bits + position / 8), shift_(position % 8) {}

  // The number of other bits before bit `rank` of those. `rank` must not fall from call to call.
  size_t count_others_before(size_t rank) {
    for (; rank - earlier_count_ >= static_cast<size_t>(std::popcount(window_)); window_ = load_window()) {
      earlier_count_ += std::popcount(window_);
      offset_ += kWindowBytes;
    }
    return 8 * offset_ + select_bit(window_, rank - earlier_count_) - rank;
  }

 private:
  static constexpr size_t kWindowBytes = 7;

  uint64_t load_window() const {
    const uint64_t word = load_unaligned<uint64_t>(bits_ + offset_) >> shift_;
    return (kValue ? word : ~word) & ((uint64_t{1} << 8 * kWindowBytes) - 1);
  }

  const uint8_t* bits_;
  unsigned shift_;
  size_t offset_ = 0;
  size_t earlier_count_ = 0;
  uint64_t window_ = load_window();
};

// The start of a row.
struct RowEndCursor {
  // Returns the neighbors of the next `row_count` rows, which is at least 1, and moves past them.
  size_t skip_rows(size_t row_count) {
    const size_t neighbor_count = BitFinder<true>(bits, position).count_others_before(row_count - 1);
    position += neighbor_count + row_count;
    return neighbor_count;
  }
  // Its count_others_before gives the row of a neighbor, both counted from here.
  BitFinder<false> make_row_finder() const { return {bits, position}; }

  const uint8_t* bits = nullptr;
  size_t position = 0;
};

}  // namespace roundtrip
