// The innermost loop of counting: every pair of a head and a tail of one meeting vertex.
#pragma once

#include "results/path_codec.h"

namespace roundtrip {

// Stores for each pairing of `batch` the number of pairs that share no account, and returns the sum of their
// digests.
uint64_t join_half_paths(const PathCodec& codec, const PairingBatch& batch, uint64_t* cycle_counts);

}  // namespace roundtrip
