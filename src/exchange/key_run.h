// The code of a run of ascending keys, each with or without a source.
//
//   run = header:varint first_key:varint [key_span:varint [low_bits high_bits]] [source:u32*]
//
// The header is 2 * the key count + whether there are sources. The keys between the first and the last are
// Elias-Fano coded: their low bits as fields, and the increments of their high bits in unary.
#pragma once

#include "base/bytes.h"

namespace roundtrip {

// Keeps a run well below the size of a batch of the exchange.
inline constexpr size_t kRunKeyCountMax = 2048;

// `keys` are padded, as the memory of an Array is, and not empty. `sources` may be null.
void append_run(std::span<const uint32_t> keys, const uint32_t* sources, Buffer& output);
// Appends to `keys` and `sources` unless they are null, and returns the key count. `input` is padded. Throws
// kCorrupt.
size_t read_run(ByteReader& input, Array<uint32_t>* keys, Array<uint32_t>* sources);

}  // namespace roundtrip
