#pragma once

#include <cstdint>

#include "base/array.h"

namespace roundtrip {

// The SplitMix64 finalizer: a bijection in which every input bit affects every output bit.
inline uint64_t mix_bits(uint64_t value) {
  value ^= value >> 30;
  value *= 0xBF58476D1CE4E5B9;
  value ^= value >> 27;
  value *= 0x94D049BB133111EB;
  return value ^ (value >> 31);
}

// Maps a uniform `hash` to [0, bucket_count) by its high bits.
inline uint64_t select_bucket(uint64_t hash, uint64_t bucket_count) {
  return static_cast<uint64_t>((static_cast<__uint128_t>(hash) * bucket_count) >> 64);
}

// XXH3-64. Stored formats depend on it.
uint64_t compute_checksum(ByteSpan bytes, uint64_t seed = 0);

}  // namespace roundtrip
