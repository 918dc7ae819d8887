// Packed ASCII text has the byte kPairBase + N in place of each two digits N at an even offset. Any other
// text is kVerbatimPrefix and then its bytes. Highway's byte compression is five times slower without
// AVX-512.
#include "ingest/stages/account_key.h"

#include <algorithm>

namespace roundtrip {
namespace {

constexpr uint8_t kPairBase = 0x80;
constexpr uint8_t kVerbatimPrefix = 0xFF;
constexpr size_t kVectorBytes = sizeof(__m128i);
constexpr size_t kLaneCount = kVectorBytes / 2;

// Shuffle i removes the high byte of each 16-bit lane whose bit is set in i.
alignas(kVectorBytes) constexpr auto kCompactions = [] {
  std::array<std::array<uint8_t, kVectorBytes>, 1 << kLaneCount> shuffles{};
  for (size_t lane_bits = 0; lane_bits < shuffles.size(); ++lane_bits) {
    for (size_t index = 0, size = 0; index < kVectorBytes; ++index) {
      if ((index & lane_bits >> index / 2) % 2 == 0) shuffles[lane_bits][size++] = index;
    }
  }
  return shuffles;
}();

// Stores the first `size` bytes of `lanes`, without the high bytes of those in `is_narrow`. Returns their
// end.
uint8_t* store_compacted(__m128i lanes, __m128i is_narrow, size_t size, uint8_t* output) {
  const unsigned lane_bits = _mm_movemask_epi8(_mm_packs_epi16(is_narrow, is_narrow)) & ((1 << size / 2) - 1);
  store_unaligned(output, _mm_shuffle_epi8(lanes, load_unaligned<__m128i>(kCompactions[lane_bits].data())));
  return output + size - std::popcount(lane_bits);
}

// The bytes of `characters` after the first `size` are zero.
uint8_t* pack_vector(__m128i characters, size_t size, uint8_t* output) {
  const __m128i digits = characters ^ _mm_set1_epi8('0');
  const __m128i is_pair = _mm_cmpeq_epi16(_mm_min_epu8(digits, _mm_set1_epi8(9)), digits);
  const __m128i pairs = _mm_maddubs_epi16(digits, _mm_set1_epi16(1 << 8 | 10)) | _mm_set1_epi16(kPairBase);
  return store_compacted(_mm_blendv_epi8(characters, pairs, is_pair), is_pair, size, output);
}

// Returns the last `size` bytes of `text`, followed by zeros, and reads nothing outside it. A text that is
// shorter than a vector is loaded whole.
__m128i load_suffix(ByteSpan text, size_t size) {
  const uint8_t* const end = text.data() + text.size();
  if (text.size() >= kVectorBytes) {
    // An index beyond the vector overflows into the sign bit, which clears its byte.
    const __m128i indexes = _mm_set_epi64x(0x0F0E0D0C0B0A0908, 0x0706050403020100);
    return _mm_shuffle_epi8(load_unaligned<__m128i>(end - kVectorBytes),
                            _mm_add_epi8(indexes, _mm_set1_epi8(static_cast<char>(0x80 - size))));
  }
  if (size > sizeof(uint64_t)) {
    return _mm_set_epi64x(load_unaligned<uint64_t>(end - sizeof(uint64_t)) >> 8 * (kVectorBytes - size),
                          load_unaligned<uint64_t>(text.data()));
  }
  uint64_t word = 0;
  for (size_t index = 0; index < size; ++index) word |= uint64_t{text[index]} << 8 * index;
  return _mm_set_epi64x(0, word);
}

}  // namespace

uint8_t* pack_text(std::string_view text, uint8_t* output) {
  uint8_t* end = output;
  __m128i all_bits = _mm_setzero_si128();
  ByteSpan rest = as_bytes(text);
  for (; rest.size() > kVectorBytes; rest = rest.subspan(kVectorBytes)) {
    const auto characters = load_unaligned<__m128i>(rest.data());
    all_bits |= characters;
    end = pack_vector(characters, kVectorBytes, end);
  }
  const __m128i characters = load_suffix(as_bytes(text), rest.size());
  if (_mm_movemask_epi8(all_bits | characters) == 0) [[likely]]
    return pack_vector(characters, rest.size(), end);
  *output = kVerbatimPrefix;
  return std::ranges::copy(as_bytes(text), output + 1).out;
}

uint8_t* unpack_text(ByteSpan packed_text, uint8_t* output) {
  if (packed_text[0] == kVerbatimPrefix) return std::ranges::copy(packed_text.subspan(1), output).out;
  for (size_t offset = 0; offset < packed_text.size(); offset += kLaneCount) {
    const __m128i bytes = _mm_cvtepu8_epi16(load_unaligned<__m128i>(&packed_text[offset]));
    const __m128i is_character = _mm_cmplt_epi16(bytes, _mm_set1_epi16(kPairBase));
    const __m128i values = bytes ^ _mm_set1_epi16(kPairBase);
    const __m128i tens = _mm_mulhi_epu16(values, _mm_set1_epi16(UINT16_MAX / 10 + 1));
    const __m128i ones = _mm_sub_epi16(values, _mm_mullo_epi16(tens, _mm_set1_epi16(10)));
    const __m128i digits = tens | _mm_slli_epi16(ones, 8) | _mm_set1_epi8('0');
    output = store_compacted(_mm_blendv_epi8(digits, bytes, is_character), is_character,
                             2 * std::min(kLaneCount, packed_text.size() - offset), output);
  }
  return output;
}

}  // namespace roundtrip
