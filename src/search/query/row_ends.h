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

// Moves forward through padded bits that are known to have what it is asked for.
class RowEndCursor {
 public:
  RowEndCursor() = default;
  explicit RowEndCursor(const uint8_t* bits) : bits_(bits) {}

  // Returns the neighbors of the next `row_count` rows, which is at least 1, and moves past them.
  size_t skip_rows(size_t row_count) { return skip_bits(0, row_count); }
  // Moves past `neighbor_count` neighbors, which is at least 1, and returns the row ends on the way.
  size_t skip_neighbors(size_t neighbor_count) { return skip_bits(UINT64_MAX, neighbor_count); }

 private:
  static constexpr unsigned kWindowBitCount = 56;

  // Moves past `count` bits that differ from those of `other_value`, and returns the number of the others.
  size_t skip_bits(uint64_t other_value, size_t count) {
    const size_t first_position = position_;
    for (size_t remaining_count = count;; position_ += kWindowBitCount) {
      const uint64_t word = (load_unaligned<uint64_t>(bits_ + position_ / 8) ^ other_value) >> position_ % 8 &
                            ((uint64_t{1} << kWindowBitCount) - 1);
      const size_t word_count = std::popcount(word);
      if (word_count >= remaining_count) {
        position_ += 1 + select_bit(word, remaining_count - 1);
        return position_ - first_position - count;
      }
      remaining_count -= word_count;
    }
  }

  const uint8_t* bits_ = nullptr;
  size_t position_ = 0;
};

}  // namespace roundtrip
