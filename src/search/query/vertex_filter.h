// A Bloom filter of vertices in which all bits of one vertex lie in one 32-bit word, so that a vector of
// vertices is tested with one gather (search/query/row_kernels.h).
#pragma once

#include "base/bytes.h"

namespace roundtrip {

struct VertexHash {
  static constexpr unsigned kSeedCount = 3;

  unsigned seed = 0;                  // filters with different seeds err independently
  uint32_t vertex_mask = UINT32_MAX;  // the other bits of a vertex are ignored
};

// Does not own its words, which need no alignment.
struct VertexFilter {
  static constexpr size_t kWordBytes = sizeof(uint32_t);

  static constexpr unsigned kProbeCountMax = 3;

  struct Shape {
    size_t size_bytes = 0;
    unsigned probe_count = kProbeCountMax;
  };

  static size_t get_size_bytes(size_t vertex_count, double bits_per_vertex) {
    return (static_cast<size_t>(bits_per_vertex * static_cast<double>(vertex_count)) / 32 + 1) * kWordBytes;
  }

  ByteSpan words;  // empty if the filter admits every vertex
  unsigned probe_count = kProbeCountMax;
  VertexHash hash;
};

}  // namespace roundtrip
