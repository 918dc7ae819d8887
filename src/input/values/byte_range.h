#pragma once

#include <emmintrin.h>

namespace roundtrip {

// Sets all bits of each byte that is from `first` to `last`, and clears the others.
inline __m128i match_byte_range(__m128i bytes, char first, char last) {
  // The range moves to the least signed values, so one comparison tests both of its ends.
  const __m128i shifted = _mm_add_epi8(bytes, _mm_set1_epi8(static_cast<char>(0x80 - first)));
  return _mm_cmplt_epi8(shifted, _mm_set1_epi8(static_cast<char>(0x80 + last - first + 1)));
}

}  // namespace roundtrip
