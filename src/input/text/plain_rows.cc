#include "input/text/plain_rows.h"

#include <smmintrin.h>

#include <array>

#include "input/text/field_ends.h"

namespace roundtrip {
namespace {

constexpr size_t kVectorBytes = sizeof(__m128i);

__m128i load_vector(const void* source) { return _mm_loadu_si128(static_cast<const __m128i*>(source)); }

// How to read a field of one size as an integer.
struct DigitPattern {
  std::array<int8_t, kVectorBytes> right_alignment;  // a shuffle, which clears the bytes before the field
  std::array<uint8_t, kVectorBytes> digit_mins;      // of the aligned bytes
};

// No digits satisfy the first and the last, which stands for all larger sizes.
constexpr auto kPatternsBySize = [] {
  std::array<DigitPattern, kVectorBytes + 2> patterns{};
  patterns.front().digit_mins[0] = patterns.back().digit_mins[0] = 10;
  for (size_t size = 1; size <= kVectorBytes; ++size) {
    for (size_t i = 0; i < kVectorBytes; ++i)
      patterns[size].right_alignment[i] = static_cast<int8_t>(i + size - kVectorBytes);
    patterns[size].digit_mins[kVectorBytes - size] = size > 1;
  }
  return patterns;
}();

// Combines neighboring digits, then pairs, then groups of four, then the two groups of eight.
__m128i combine_digits(__m128i first_digits, __m128i second_digits) {
  const auto combine_fours = [](__m128i digits) {
    return _mm_madd_epi16(_mm_maddubs_epi16(digits, _mm_set1_epi16(1 << 8 | 10)),
                          _mm_set1_epi32(1 << 16 | 100));
  };
  const __m128i eights =
      _mm_madd_epi16(_mm_packus_epi32(combine_fours(first_digits), combine_fours(second_digits)),
                     _mm_set1_epi32(1 << 16 | 10'000));
  return _mm_mul_epu32(eights, _mm_set1_epi64x(100'000'000)) + _mm_srli_epi64(eights, 32);
}

}  // namespace

bool PlainRows::try_split_text(std::string_view text, char delimiter, size_t column_count) {
  text_ = text.data();
  column_count_ = column_count;
  field_starts_.assign(1, 0);
  const PlainLines lines = append_field_ends(text, delimiter, field_starts_);
  row_count_ = lines.count;
  has_carriage_returns_ = lines.has_carriage_returns;
  if (row_count_ == 0 || field_starts_.size() != row_count_ * column_count + 1) return false;
  // If every row ends with an LF, then the counts leave none for any other field.
  for (size_t field = column_count; field < field_starts_.size(); field += column_count) {
    if (text[field_starts_[field] - 1] != '\n') return false;
  }
  for (size_t field = 0; lines.has_comment_characters && field + 1 < field_starts_.size();
       field += column_count) {
    const char first = text[field_starts_[field]];
    if (first == '#' || first == '%') return false;
  }
  return true;
}

void PlainRows::get_column(size_t column, Array<std::string_view>& fields) const {
  fields.resize(row_count_);
  const char* text = text_;
  const size_t stride = column_count_;
  const uint32_t* bounds = &field_starts_[column];
  for (std::string_view& field : fields)
    field = get_field(text, std::exchange(bounds, bounds + stride), has_carriage_returns_);
}

bool PlainRows::try_parse_integers(size_t column, Array<int64_t>& values) const {
  __m128i digit_max = _mm_setzero_si128();
  __m128i shortfall = _mm_setzero_si128();
  const auto load_digits = [&, text = text_,
                            may_end_with_return = has_carriage_returns_ &&
                                                  column + 1 == column_count_](const uint32_t* bounds) {
    const std::string_view field = get_field(text, bounds, may_end_with_return);
    const DigitPattern& pattern = kPatternsBySize[std::min(field.size(), kVectorBytes + 1)];
    const __m128i digits = _mm_shuffle_epi8(load_vector(field.data()) ^ _mm_set1_epi8('0'),
                                            load_vector(&pattern.right_alignment));
    digit_max = _mm_max_epu8(digit_max, digits);
    shortfall |= _mm_subs_epu8(load_vector(&pattern.digit_mins), digits);
    return digits;
  };
  const auto are_digits_valid = [&] {
    const __m128i errors = shortfall | _mm_subs_epu8(digit_max, _mm_set1_epi8(9));
    return _mm_testz_si128(errors, errors) != 0;
  };
  const uint32_t* bounds = &field_starts_[column];
  load_digits(bounds);
  if (!are_digits_valid()) return false;
  values.resize(row_count_);
  auto* output = reinterpret_cast<__m128i*>(values.data());
  const size_t stride = column_count_;
  for (size_t pair_count = row_count_ / 2; pair_count > 0; --pair_count, bounds += 2 * stride) {
    _mm_storeu_si128(output++, combine_digits(load_digits(bounds), load_digits(bounds + stride)));
  }
  if (row_count_ % 2 != 0) values.back() = combine_digits(load_digits(bounds), _mm_setzero_si128())[0];
  return are_digits_valid();
}

}  // namespace roundtrip
