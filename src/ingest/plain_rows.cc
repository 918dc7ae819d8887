#include "ingest/plain_rows.h"

#include <smmintrin.h>

#include <array>
#include <bit>

namespace roundtrip {
namespace {

constexpr size_t kVectorBytes = sizeof(__m128i);
constexpr size_t kChunkBytes = 64;
static_assert(kChunkBytes <= kArrayPaddingBytes);

__m128i load_vector(const void* source) { return _mm_loadu_si128(static_cast<const __m128i*>(source)); }

// Bit i tells whether chunk[i] is one of `characters`.
template <class... Characters>
uint64_t match_chunk(const char* chunk, Characters... characters) {
  uint64_t mask = 0;
#pragma GCC unroll 4
  for (size_t offset = 0; offset < kChunkBytes; offset += kVectorBytes) {
    const __m128i bytes = load_vector(chunk + offset);
    const __m128i matches = (_mm_cmpeq_epi8(bytes, _mm_set1_epi8(characters)) | ...);
    mask |= uint64_t{static_cast<uint16_t>(_mm_movemask_epi8(matches))} << offset;
  }
  return mask;
}

// The 16 bytes from offset n on are a shuffle that moves n leading bytes to the end and clears the others.
constexpr std::array<int8_t, 2 * kVectorBytes> kRightAlignments = [] {
  std::array<int8_t, 2 * kVectorBytes> indices{};
  for (size_t i = 0; i < indices.size(); ++i) indices[i] = static_cast<int8_t>(i - kVectorBytes);
  return indices;
}();

// Combines neighboring digits, then pairs, then groups of four, then the two groups of eight.
int64_t combine_sixteen_digits(__m128i digits) {
  const __m128i pairs = _mm_maddubs_epi16(digits, _mm_set1_epi16(1 << 8 | 10));
  const __m128i fours = _mm_madd_epi16(pairs, _mm_set1_epi32(1 << 16 | 100));
  const int64_t eights =
      _mm_cvtsi128_si64(_mm_madd_epi16(_mm_packus_epi32(fours, fours), _mm_set1_epi32(1 << 16 | 10'000)));
  return (eights & UINT32_MAX) * 100'000'000 + (eights >> 32);
}

}  // namespace

size_t PlainRows::find_field_starts(std::string_view text, char delimiter) {
  field_starts_.resize(text.size() + 1 + kChunkBytes);
  uint32_t* output = field_starts_.data();
  *output++ = 0;
  size_t line_count = 0;
  has_carriage_returns_ = false;
  for (uint32_t offset = 0; offset < text.size(); offset += kChunkBytes) {
    const char* chunk = text.data() + offset;
    const uint64_t valid = UINT64_MAX >> (kChunkBytes - std::min(kChunkBytes, text.size() - offset));
    for (uint64_t rare = match_chunk(chunk, '"', '\0', '\r') & valid; rare != 0; rare &= rare - 1) {
      const char* character = chunk + std::countr_zero(rare);
      if (character[0] != '\r' || character[1] != '\n') return 0;
      has_carriage_returns_ = true;
    }
    const uint64_t line_ends = match_chunk(chunk, '\n') & valid;
    line_count += std::popcount(line_ends);
    uint64_t field_ends = line_ends | (match_chunk(chunk, delimiter) & valid);
    // Groups of a fixed length make the loop predictable; the surplus elements are overwritten.
    constexpr size_t kGroupSize = 8;
    uint32_t* const output_end = output + std::popcount(field_ends);
    for (; output < output_end; output += kGroupSize) {
#pragma GCC unroll 8
      for (size_t i = 0; i < kGroupSize; ++i, field_ends &= field_ends - 1) {
        output[i] = offset + 1 + std::countr_zero(field_ends | uint64_t{1} << 63);
      }
    }
    output = output_end;
  }
  field_starts_.resize(output - field_starts_.data());
  return line_count;
}

bool PlainRows::try_split_text(std::string_view text, char delimiter, size_t column_count) {
  text_ = text.data();
  column_count_ = column_count;
  row_count_ = find_field_starts(text, delimiter);
  if (row_count_ == 0 || field_starts_.size() != row_count_ * column_count + 1) return false;
  // If every row ends with an LF, then the counts leave none for any other field.
  bool is_plain = true;
  for (size_t field = 0; field + 1 < field_starts_.size(); field += column_count) {
    const char first = text[field_starts_[field]];
    is_plain &= (first != '#') & (first != '%') & (text[field_starts_[field + column_count] - 1] == '\n');
  }
  return is_plain;
}

bool PlainRows::try_parse_integers(size_t column, Array<int64_t>& values) const {
  values.resize(row_count_);
  int64_t* output = values.data();
  __m128i digit_max = _mm_setzero_si128();
  for (size_t row = 0, row_count = row_count_; row < row_count; ++row) {
    const std::string_view field = get_field(row, column);
    if (field.empty() || field.size() > kVectorBytes || (field[0] == '0' && field.size() > 1)) return false;
    const __m128i digits = _mm_shuffle_epi8(load_vector(field.data()) ^ _mm_set1_epi8('0'),
                                            load_vector(&kRightAlignments[field.size()]));
    digit_max = _mm_max_epu8(digit_max, digits);
    output[row] = combine_sixteen_digits(digits);
  }
  const __m128i excess = _mm_subs_epu8(digit_max, _mm_set1_epi8(9));
  return _mm_testz_si128(excess, excess) != 0;
}

}  // namespace roundtrip
