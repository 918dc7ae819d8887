// Classifies the characters of a typical ID with vector instructions.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "input/values/byte_range.h"

namespace roundtrip {

// Bit i describes byte i of an ID. The bytes that are in neither mask are letters.
struct CharacterMasks {
  uint64_t digits = 0;
  uint64_t hyphens = 0;
  bool has_letter = false;
};

// Succeeds for an `id` of 8 to 64 ASCII letters, digits and inner hyphens, with a digit and without a
// hexadecimal prefix, such as an IBAN, a UUID or a hash. Such an ID is no missing-value marker, and has no
// protection and no ending.
[[gnu::always_inline]] inline bool try_classify_characters(std::string_view id, CharacterMasks& masks) {
  constexpr size_t kSizeMax = 64;
  if (id.size() < sizeof(int64_t) || id.size() > kSizeMax || (id[1] | ' ') == 'x') return false;
  uint64_t digits = 0;
  uint64_t hyphens = 0;
  __m128i is_valid = _mm_set1_epi8(-1);
  __m128i has_letter = _mm_setzero_si128();
  // Returns the digits and the hyphens.
  const auto classify_vector = [&](__m128i bytes) {
    const __m128i is_digit = match_byte_range(bytes, '0', '9');
    const __m128i is_letter = match_byte_range(bytes | _mm_set1_epi8(' '), 'a', 'z');
    const __m128i is_hyphen = _mm_cmpeq_epi8(bytes, _mm_set1_epi8('-'));
    is_valid &= is_digit | is_letter | is_hyphen;
    has_letter |= is_letter;
    return std::pair<uint64_t, uint64_t>(_mm_movemask_epi8(is_digit), _mm_movemask_epi8(is_hyphen));
  };
  // The last load overlaps the one before it, so nothing outside `id` is read.
  const uint8_t* const bytes = as_bytes(id).data();
  if (id.size() < sizeof(__m128i)) {
    const size_t last_offset = id.size() - sizeof(int64_t);
    const auto [digit_bits, hyphen_bits] = classify_vector(
        _mm_set_epi64x(load_unaligned<int64_t>(bytes + last_offset), load_unaligned<int64_t>(bytes)));
    digits = (digit_bits & UINT8_MAX) | digit_bits >> 8 << last_offset;
    hyphens = (hyphen_bits & UINT8_MAX) | hyphen_bits >> 8 << last_offset;
  } else {
    const auto add_vector = [&](size_t offset) {
      const auto [digit_bits, hyphen_bits] = classify_vector(load_unaligned<__m128i>(bytes + offset));
      digits |= digit_bits << offset;
      hyphens |= hyphen_bits << offset;
    };
    const size_t last_offset = id.size() - sizeof(__m128i);
    for (size_t offset = 0; offset < last_offset; offset += sizeof(__m128i)) add_vector(offset);
    add_vector(last_offset);
  }
  masks = {digits, hyphens, _mm_movemask_epi8(has_letter) != 0};
  return _mm_movemask_epi8(is_valid) == UINT16_MAX && digits != 0 && id.front() != '-' && id.back() != '-';
}

}  // namespace roundtrip
