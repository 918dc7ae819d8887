// A line end inside a quoted field cannot be recognized without reading the file from its start. The two
// readers that meet at a split boundary therefore agree on a probable row start, and the first one verifies
// it: if its last row ends exactly there, then by induction from the first split every reader has started on
// a row.
#pragma once

#include "input/text/text_layout.h"
#include "input/text/text_window.h"

namespace roundtrip {

// A probable row start after `offset`. It depends on nothing but the file and `offset`. Opens another range
// of `window`.
uint64_t find_row_start(TextWindow& window, const TextLayout& layout, uint64_t offset);

}  // namespace roundtrip
