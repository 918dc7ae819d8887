// A Bloom filter of vertices in which all bits of one vertex lie in one 32-bit word.
#pragma once

#include "search/vertex_class.h"

namespace roundtrip {

// Does not own its words, which need no alignment.
struct VertexFilter {
  static constexpr size_t kWordBytes = sizeof(uint32_t);
  static constexpr unsigned kProbeCountMax = 3;
  static constexpr unsigned kSeedCount = 3;

  const uint8_t* words = nullptr;
  uint32_t word_count = 0;  // 0 if the filter admits every vertex
  uint8_t probe_count = kProbeCountMax;
  uint8_t seed = 0;  // filters with different seeds err independently
};

// Owns the words of a VertexFilter.
class FilterBuilder {
 public:
  // Both empty the filter. The first suits a filter that stays in this process.
  void reset(size_t expected_vertex_count, unsigned seed);
  void reset(size_t word_count, unsigned probe_count, unsigned seed);
  // `vertices` must be padded, as the memory of an Array is.
  void insert_vertices(std::span<const Vertex> vertices);
  const VertexFilter& get_filter() const { return filter_; }

 private:
  Buffer words_;
  VertexFilter filter_;
};

// The vertices of a class that pass a filter.
struct VertexSelection {
  bool selects_all() const { return vertex_class.contains_all() && filter.word_count == 0; }

  VertexClass vertex_class;
  VertexFilter filter;
};

// Moves the selected `vertices`, which are padded, to the front, and returns their number. Writes one bit per
// vertex to `selected_bits`, in whole words.
size_t select_vertices(const VertexSelection& selection, Vertex* vertices, size_t count,
                       uint64_t* selected_bits);

}  // namespace roundtrip
