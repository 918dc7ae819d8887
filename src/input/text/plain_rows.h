// Splits the common kind of delimited text several times faster than a full CSV parser, and declines the
// rest. Text is plain if it has no quote, no NUL, no CR except before an LF, and the same number of fields on
// every line, none of which starts with a comment character.
#pragma once

#include <string_view>

#include "base/array.h"

namespace roundtrip {

class PlainRows {
 public:
  // `text` is shorter than 4 GiB, ends with an LF, and is followed by kArrayPaddingBytes readable bytes. The
  // other methods are valid after this has returned true, while `text` lives.
  bool try_split_text(std::string_view text, char delimiter, size_t column_count);

  size_t get_row_count() const { return row_count_; }
  std::string_view get_field(size_t row, size_t column) const {
    return get_field(text_, &field_starts_[row * column_count_ + column], has_carriage_returns_);
  }
  void get_column(size_t column, Array<std::string_view>& fields) const;
  // Succeeds if every field of `column` is a decimal of 1 to 16 digits, with no sign and no leading zero.
  bool try_parse_integers(size_t column, Array<int64_t>& values) const;

 private:
  static std::string_view get_field(const char* text, const uint32_t* bounds, bool may_end_with_return) {
    const uint32_t size = bounds[1] - bounds[0] - 1;
    const char* field = text + bounds[0];
    return {field, size - (may_end_with_return && size > 0 && field[size - 1] == '\r')};
  }

  const char* text_ = nullptr;
  size_t column_count_ = 0;
  size_t row_count_ = 0;
  bool has_carriage_returns_ = false;
  Array<uint32_t> field_starts_;  // one per field and one more
};

}  // namespace roundtrip
