// Compiled for AVX2, so it includes nothing whose inline functions other files share.
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace roundtrip {

// NOLINTNEXTLINE(misc-use-internal-linkage): hash.cc declares it.
XXH64_hash_t compute_avx2_checksum(const void* bytes, size_t size, XXH64_hash_t seed) {
  return XXH3_64bits_withSeed(bytes, size, seed);
}

}  // namespace roundtrip
