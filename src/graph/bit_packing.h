// Arrays of 32-bit values as bit fields of one width, converted a vector at a time. Every array must be
// padded, as the memory of an Array is.
#pragma once

#include <bit>

#include "base/array.h"

namespace roundtrip {

inline constexpr unsigned kUnpackedBitCount = 32;

// The narrowest supported field that holds `max_value`. Widths are even, and at least 12.
inline unsigned get_field_bit_count(uint64_t max_value) {
  return std::max<unsigned>((std::bit_width(max_value) + 1) / 2 * 2, 12);
}
inline size_t get_packed_bytes(size_t count, unsigned bit_count) { return (count * bit_count + 7) / 8; }

// Consecutive fields. Does not own its bytes.
struct PackedSpan {
  // Removes and returns the first `prefix_count` fields.
  PackedSpan take_prefix(uint32_t prefix_count) {
    const size_t bit = first_bit + size_t{prefix_count} * bit_count;
    count -= prefix_count;
    return {std::exchange(bytes, bytes + bit / 8), prefix_count, bit_count,
            std::exchange(first_bit, bit % 8)};
  }

  const uint8_t* bytes = nullptr;
  uint32_t count = 0;
  uint8_t bit_count = kUnpackedBitCount;
  uint8_t first_bit = 0;  // in the first byte
};

// Appends the low `bit_count` bits of each value, and fills the last byte with zeros.
void append_packed(std::span<const uint32_t> values, unsigned bit_count, Buffer& target);

// Returns the end of the values.
uint32_t* unpack_fields(PackedSpan fields, uint32_t* target);

}  // namespace roundtrip
