#include "base/hash.h"

#include <xxhash.h>

namespace roundtrip {

XXH64_hash_t compute_avx2_checksum(const void* bytes, size_t size, XXH64_hash_t seed);

uint64_t compute_checksum(ByteSpan bytes, uint64_t seed) {
  return __builtin_cpu_supports("avx2") ? compute_avx2_checksum(bytes.data(), bytes.size(), seed)
                                        : XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace roundtrip
