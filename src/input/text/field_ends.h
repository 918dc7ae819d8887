// The vectorized scan of plain_rows.h.
#pragma once

#include <string_view>

#include "base/array.h"

namespace roundtrip {

struct PlainLines {
  size_t count = 0;  // 0 if the text has a quote, a NUL, or a CR without an LF
  bool has_carriage_returns = false;
  bool has_comment_characters = false;  // '#' or '%', anywhere
};

// Appends the offset after each delimiter and each LF. `text` is followed by kArrayPaddingBytes readable
// bytes.
PlainLines append_field_ends(std::string_view text, char delimiter, Array<uint32_t>& offsets);

}  // namespace roundtrip
