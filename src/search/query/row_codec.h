#pragma once

#include "graph/vertex.h"

namespace roundtrip {

// A fingerprint is the low bits of a vertex. Their count is even and within these limits.
inline constexpr unsigned kFingerprintBitCountMin = 12;
inline constexpr unsigned kFingerprintBitCountMax = 28;

// How the neighbors of a row are packed: as whole vertices or as fingerprints. A row starts at a whole byte.
class RowCodec {
 public:
  RowCodec(VertexCodec codec = VertexCodec()) : bit_count_(8 * codec.get_width()) {}
  static RowCodec for_fingerprints(unsigned bit_count) {
    RowCodec codec;
    codec.bit_count_ = bit_count;
    return codec;
  }

  unsigned get_bit_count() const { return bit_count_; }
  Vertex get_mask() const { return static_cast<Vertex>((uint64_t{1} << bit_count_) - 1); }
  size_t get_row_bytes(size_t neighbor_count) const { return (neighbor_count * bit_count_ + 7) / 8; }

 private:
  unsigned bit_count_;
};

}  // namespace roundtrip
