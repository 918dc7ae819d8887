// The innermost loop of counting: every pair of a head and a tail of one meeting vertex.
#pragma once

#include <cstdint>

#include "base/array.h"

namespace roundtrip {

// Half paths of one length, stored by column for vector loads.
struct HalfPaths {
  uint64_t get_account(size_t path, unsigned column) const { return accounts[column * stride + path]; }

  size_t count = 0;
  size_t stride = 0;
  unsigned column_count = 0;  // the interior vertices; column 0 is next to the start vertex
  Array<uint64_t> accounts;
  Array<uint64_t> edge_sums;  // of digest_edge over each half path
};

struct JoinTotals {
  uint64_t cycle_count = 0;
  uint64_t digest = 0;
};

// Counts and digests the pairs that share no interior vertex.
JoinTotals join_half_paths(const HalfPaths& heads, const HalfPaths& tails);

}  // namespace roundtrip
