// Merges two descending rows of vertices, in the graph's VertexCodec.
#pragma once

#include "graph/vertex.h"

namespace roundtrip {

// The padding of `padded_row` has room for `added`, which is followed by kArrayPaddingBytes readable bytes.
// No byte outside `padded_row` is accessed, because another thread may write the next row.
void merge_row(VertexCodec codec, std::span<uint8_t> padded_row, ByteSpan added);

}  // namespace roundtrip
