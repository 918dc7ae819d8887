// Packed ASCII text has the byte kPairBase + N in place of each two digits N at an even offset. Any other
// text is kVerbatimPrefix and then its bytes.
#include "ingest/stages/account_key.h"

#include <algorithm>
#include <bit>

namespace roundtrip {
namespace {

constexpr size_t kVectorBytes = sizeof(__m128i);
constexpr size_t kLaneCount = kVectorBytes / 2;
constexpr uint8_t kPairBase = 0x80;
constexpr uint8_t kVerbatimPrefix = 0xFF;

// Shuffle `mask` removes the high byte of each 16-bit lane whose bit is set in `mask`.
constexpr auto kCompactions = [] {
  std::array<std::array<uint8_t, kVectorBytes>, 1 << kLaneCount> shuffles{};
  for (size_t mask = 0; mask < shuffles.size(); ++mask) {
    size_t size = 0;
    for (size_t index = 0; index < kVectorBytes; ++index) {
      if (index % 2 == 0 || (mask >> index / 2) % 2 == 0) shuffles[mask][size++] = index;
    }
  }
  return shuffles;
}();

__m128i compact_lanes(__m128i lanes, uint8_t mask) {
  return _mm_shuffle_epi8(lanes, load_unaligned<__m128i>(kCompactions[mask].data()));
}

// Loads 1 to 16 bytes without touching any other, and clears the rest of the vector.
__m128i load_partial_vector(const uint8_t* bytes, size_t size) {
  uint64_t low = 0;
  uint64_t high = 0;
  if (size > 8) {
    low = load_unaligned<uint64_t>(bytes);
    high = load_unaligned<uint64_t>(bytes + size - 8) >> 8 * (16 - size);
  } else if (size >= 4) {
    low = load_unaligned<uint32_t>(bytes) | uint64_t{load_unaligned<uint32_t>(bytes + size - 4)}
                                                << 8 * (size - 4);
  } else {
    low = bytes[0] | bytes[size / 2] << 8 * (size / 2) | bytes[size - 1] << 8 * (size - 1);
  }
  return _mm_set_epi64x(static_cast<int64_t>(high), static_cast<int64_t>(low));
}

}  // namespace

uint8_t* AccountKey::pack_text(std::string_view text, uint8_t* output) {
  uint8_t* end = output;
  for (size_t offset = 0; offset < text.size(); offset += kVectorBytes) {
    const size_t size = std::min(kVectorBytes, text.size() - offset);
    const __m128i characters = load_partial_vector(as_bytes(text).data() + offset, size);
    if (_mm_movemask_epi8(characters) != 0) [[unlikely]] {
      *output = kVerbatimPrefix;
      return std::ranges::copy(as_bytes(text), output + 1).out;
    }
    const __m128i digits = characters ^ _mm_set1_epi8('0');
    const __m128i is_pair = _mm_cmpeq_epi16(_mm_min_epu8(digits, _mm_set1_epi8(9)), digits);
    const __m128i pairs = _mm_maddubs_epi16(digits, _mm_set1_epi16(1 << 8 | 10)) | _mm_set1_epi16(kPairBase);
    const uint8_t pair_mask = _mm_movemask_epi8(_mm_packs_epi16(is_pair, is_pair));
    store_unaligned(end, compact_lanes(_mm_blendv_epi8(characters, pairs, is_pair), pair_mask));
    end += size - std::popcount(pair_mask);
  }
  return end;
}

std::string_view AccountKey::unpack_text(ByteSpan packed_text, TextBuffer& buffer) {
  if (packed_text[0] == kVerbatimPrefix) return as_text(packed_text.subspan(1));
  uint8_t* end = buffer.data();
  for (size_t offset = 0; offset < packed_text.size(); offset += kLaneCount) {
    const size_t size = std::min(kLaneCount, packed_text.size() - offset);
    const __m128i bytes = _mm_loadu_si64(packed_text.data() + offset);
    const unsigned pair_mask = _mm_movemask_epi8(bytes) & ((1U << size) - 1);
    const __m128i lanes = _mm_cvtepi8_epi16(bytes);
    const __m128i values = lanes & _mm_set1_epi16(kPairBase - 1);
    const __m128i tens = _mm_mulhi_epu16(values, _mm_set1_epi16(UINT16_MAX / 10 + 1));
    const __m128i ones = _mm_sub_epi16(values, _mm_mullo_epi16(tens, _mm_set1_epi16(10)));
    const __m128i digits = tens | _mm_slli_epi16(ones, 8) | _mm_set1_epi8('0');
    store_unaligned(end, compact_lanes(_mm_blendv_epi8(lanes, digits, lanes), ~pair_mask));
    end += size + std::popcount(pair_mask);
  }
  return as_text({buffer.data(), end});
}

}  // namespace roundtrip
