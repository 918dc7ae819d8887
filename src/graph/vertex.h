#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace roundtrip {

// Before the partition phase, an index into the account dictionary (graph/shard.h); afterwards, a rank.
using Vertex = uint32_t;
inline constexpr Vertex kNoVertex = UINT32_MAX;

// Stores vertices in the fewest whole bytes that the graph's vertex count allows. Loads and stores touch
// four bytes, so the memory must be padded, as that of an Array is.
class VertexCodec {
 public:
  explicit VertexCodec(uint64_t vertex_count = 0)
      : width_(get_byte_width(vertex_count - (vertex_count > 0))), mask_(UINT32_MAX >> (32 - 8 * width_)) {}

  uint32_t get_width() const { return width_; }
  Vertex load_vertex(const uint8_t* source) const { return load_unaligned<Vertex>(source) & mask_; }
  Vertex load_vertex(const uint8_t* source, size_t index) const {
    return load_vertex(source + index * width_);
  }
  // Returns the address of the next vertex.
  uint8_t* store_vertex(uint8_t* target, Vertex vertex) const {
    store_unaligned(target, vertex);
    return target + width_;
  }
  // Calls `visit.operator()<kWidth>()`.
  void visit_width(auto visit) const {
    if (width_ == 1) return visit.template operator()<1>();
    if (width_ == 2) return visit.template operator()<2>();
    if (width_ == 3) return visit.template operator()<3>();
    visit.template operator()<4>();
  }

 private:
  uint32_t width_;
  uint32_t mask_;
};

template <size_t kWidth>
Vertex load_vertex(const uint8_t* source) {
  return load_unaligned<Vertex>(source) & UINT32_MAX >> (32 - 8 * kWidth);
}

}  // namespace roundtrip
