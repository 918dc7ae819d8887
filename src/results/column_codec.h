// The `column` of results/block_format.h: indexes that are mostly the successor of the greatest earlier one.
// `has_lists` says whether a column stores the kListEndFlag of its values.
#pragma once

#include "base/bytes.h"

namespace roundtrip {

void encode_column(const Array<uint32_t>& values, bool has_lists, Buffer& block);

// Throws kCorrupt unless every index is below `index_end`.
Array<uint32_t> decode_column(ByteReader& reader, bool has_lists, size_t index_end);

}  // namespace roundtrip
