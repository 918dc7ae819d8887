// Snappy is the default compression of Parquet. The shared library's decoder makes several calls per element,
// because position-independent code does not inline its exported helpers, and took a quarter of the time to
// ingest such a file. This one is 2.4 times as fast, and Arrow uses it. See journal/ingest-tasks.md.
#pragma once

#include "base/array.h"

namespace roundtrip {

// Returns false unless the elements of `block` are valid and fill `output` exactly.
bool try_decode_snappy_block(ByteSpan block, std::span<uint8_t> output);

}  // namespace roundtrip
