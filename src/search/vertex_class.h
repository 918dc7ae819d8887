#pragma once

#include "graph/vertex.h"

namespace roundtrip {

// A bijection that keeps 0 at 0 and spreads consecutive ranks evenly, so that an interval of keys has its
// share of the hubs. The multiplier is unrelated to those of the hash tables and filters, which see one class
// at a time. Stored tasks depend on it.
constexpr uint32_t get_class_key(Vertex vertex) { return vertex * 0x6A09E667; }
constexpr Vertex get_class_vertex(uint32_t key) { return key * 0xB39D557; }
static_assert(get_class_vertex(get_class_key(1)) == 1);

// The vertices whose keys are in [first_key, last_key].
struct VertexClass {
  static VertexClass from_vertex(Vertex vertex) { return {get_class_key(vertex), get_class_key(vertex)}; }

  bool operator==(const VertexClass&) const = default;
  bool contains(Vertex vertex) const { return get_class_key(vertex) - first_key <= last_key - first_key; }
  bool contains_all() const { return last_key - first_key == UINT32_MAX; }
  uint64_t get_key_count() const { return uint64_t{last_key} - first_key + 1; }
  double get_fraction() const { return static_cast<double>(get_key_count()) / 0x1p32; }
  // Part `index` of `count` equal parts. `count` is at most the key count.
  VertexClass get_part(uint64_t index, uint64_t count) const {
    return {static_cast<uint32_t>(first_key + get_key_count() * index / count),
            static_cast<uint32_t>(first_key + get_key_count() * (index + 1) / count - 1)};
  }

  uint32_t first_key = 0;
  uint32_t last_key = UINT32_MAX;
};

}  // namespace roundtrip
