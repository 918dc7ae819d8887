// The innermost loop of counting: every pair of a head and a tail of one meeting vertex.
#pragma once

#include "results/path_codec.h"

namespace roundtrip {

struct JoinTotals {
  uint64_t cycle_count = 0;
  uint64_t digest = 0;
};

// Counts and digests the pairs that share no account. `patterns` is scratch memory.
JoinTotals join_half_paths(const PathCodec& codec, const HalfPaths& heads, const HalfPaths& tails,
                           Array<uint64_t>& patterns);

}  // namespace roundtrip
