#include "input/checks/rows/random_code_format.h"

#include <algorithm>
#include <bit>

#include "input/checks/rows/row_labels.h"
#include "input/values/field_text.h"

namespace roundtrip {
namespace {

constexpr size_t kComparedBytesMax = 64;

constexpr uint32_t kDigitClass = 1;
constexpr uint32_t kSpaceClass = 2;
constexpr uint32_t kOtherClass = 4;
// The first of four: "A" to "F" or the other letters, in either case.
constexpr uint32_t kFirstLetterClass = 8;

uint32_t classify_character(char character) {
  if (is_digit(character)) return kDigitClass;
  const int lower_case = character | ' ';
  if (lower_case < 'a' || lower_case > 'z') return character == ' ' ? kSpaceClass : kOtherClass;
  return kFirstLetterClass << ((lower_case > 'f' ? 1 : 0) + (lower_case == character ? 2 : 0));
}

}  // namespace

RandomCodeFormat::RandomCodeFormat(std::span<const TextFields* const> rows,
                                   std::initializer_list<size_t> columns) {
  // A mask has one bit for each byte offset.
  uint64_t column_digit_mask = 0;
  uint64_t column_letter_mask = 0;
  size_t interleaved_count = 0;  // of the values with a letter after a digit, unlike "user17"
  for (const TextFields* row : rows) {
    for (const size_t column : columns) {
      const std::string_view value = trim_spaces((*row)[column]);
      if (value.empty()) continue;
      bytes_min_ = std::min(bytes_min_, value.size());
      bytes_max_ = std::max(bytes_max_, value.size());
      bool has_earlier_digit = false;
      bool is_interleaved = false;
      for (size_t offset = 0; offset < std::min(value.size(), kComparedBytesMax); ++offset) {
        const uint32_t character_class = classify_character(value[offset]);
        character_classes_ |= character_class;
        if (character_class == kDigitClass) {
          column_digit_mask |= uint64_t{1} << offset;
          has_earlier_digit = true;
        } else if (character_class >= kFirstLetterClass) {
          column_letter_mask |= uint64_t{1} << offset;
          is_interleaved |= has_earlier_digit;
        }
      }
      interleaved_count += is_interleaved ? 1 : 0;
    }
  }
  const size_t mixed_offset_count = std::popcount(column_digit_mask & column_letter_mask);
  has_random_codes_ = (character_classes_ & kSpaceClass) == 0 &&
                      3 * interleaved_count > rows.size() * columns.size() &&
                      2 * mixed_offset_count >= std::min(bytes_max_, kComparedBytesMax);
}

bool RandomCodeFormat::matches_code(std::string_view text) const {
  const auto is_in_alphabet = [&](char character) {
    return (classify_character(character) & character_classes_) != 0;
  };
  return has_random_codes_ && text.size() >= bytes_min_ && text.size() <= bytes_max_ &&
         std::ranges::all_of(text, is_in_alphabet) && classify_label(text) == LabelKind::kNone;
}

}  // namespace roundtrip
