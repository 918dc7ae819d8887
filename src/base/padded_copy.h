#pragma once

#include <cstring>

#include "base/array.h"

namespace roundtrip {

// Copies `source` to `output`, and returns the end of the copy. Both are followed by kArrayPaddingBytes
// accessible bytes, and do not overlap. For short values of varying sizes this is several times faster than
// std::memcpy, whose branches on the size are mispredicted.
inline uint8_t* copy_padded_bytes(ByteSpan source, uint8_t* output) {
  constexpr size_t kStepBytes = 32;
  static_assert(kStepBytes <= kArrayPaddingBytes);
  for (size_t offset = 0; offset < source.size(); offset += kStepBytes)
    std::memcpy(output + offset, source.data() + offset, kStepBytes);
  return output + source.size();
}

}  // namespace roundtrip
