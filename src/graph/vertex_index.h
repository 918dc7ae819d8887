#pragma once

#include <bit>

#include "graph/vertex.h"

namespace roundtrip {

// Multiplicative hashing: the high bits of the result depend on all bits of `vertex`.
inline uint32_t hash_vertex(Vertex vertex) { return vertex * 0x9E3779B1; }

// An open-addressing map from vertex to index that is cheap to reset, for millions of short-lived uses.
class VertexIndex {
 public:
  static constexpr uint32_t kAbsent = UINT32_MAX;

  VertexIndex() { reset(0); }

  // Empties the map and sizes it so that `vertex_count` insertions need no rehash.
  void reset(size_t vertex_count) {
    slots_.resize(std::bit_ceil(2 * vertex_count + 4));
    std::memset(slots_.data(), 0xFF, slots_.size_bytes());
    shift_ = 32 - std::countr_zero(slots_.size());
    free_count_ = slots_.size() / 2;
  }

  size_t get_memory_bytes() const { return slots_.size_bytes(); }
  void prefetch_slot(Vertex vertex) const { __builtin_prefetch(&slots_[hash_vertex(vertex) >> shift_]); }

  // Returns the index of `vertex`, which is `new_index` if it was absent.
  uint32_t find_or_insert(Vertex vertex, uint32_t new_index) {
    for (size_t position = hash_vertex(vertex) >> shift_;; position = (position + 1) & (slots_.size() - 1)) {
      Slot& slot = slots_[position];
      if (slot.vertex == kNoVertex) {
        slot = {vertex, new_index};
        if (--free_count_ == 0) [[unlikely]] {
          grow_table();
        }
        return new_index;
      }
      if (slot.vertex == vertex) return slot.index;
    }
  }

  // Returns the index of `vertex`, or kAbsent.
  uint32_t find_index(Vertex vertex) const {
    size_t position = hash_vertex(vertex) >> shift_;
    while (slots_[position].vertex != vertex && slots_[position].vertex != kNoVertex)
      position = (position + 1) & (slots_.size() - 1);
    return slots_[position].index;
  }

 private:
  struct Slot {
    Vertex vertex;
    uint32_t index;
  };

  [[gnu::noinline]] void grow_table() {
    const Array<Slot> old_slots = std::move(slots_);
    reset(old_slots.size() / 2);
    for (const Slot& slot : old_slots) {
      if (slot.vertex != kNoVertex) find_or_insert(slot.vertex, slot.index);
    }
  }

  Array<Slot> slots_;
  unsigned shift_ = 0;
  size_t free_count_ = 0;
};

}  // namespace roundtrip
