#pragma once

#include "search/vertex_key.h"

namespace roundtrip {

// A Bloom filter with one hash function over the candidate meeting vertices of one side, or an exact bitmap
// if that is no larger. It discards most of the other side's edges before they are sorted; the merge of the
// sorted edges is exact.
class MeetingFilter {
 public:
  explicit MeetingFilter(uint64_t graph_vertex_count) : graph_vertex_count_(graph_vertex_count) {}

  // Also changes the hash function, so that successive filters err independently.
  void assign(std::span<const VertexKey> edges);

  // Removes the edges from index `first` on whose vertex the filter lacks.
  void remove_absent(Array<VertexKey>& edges, size_t first = 0) const;

  // Removes most edges whose vertex the other list lacks. Returns false if that empties a list.
  bool try_intersect(Array<VertexKey>& filtered, Array<VertexKey>& unfiltered);

 private:
  // A copy of the filter's fields that a loop can keep in registers.
  struct View {
    uint32_t get_bit(Vertex vertex) const { return vertex * multiplier >> shift; }
    uint32_t& get_word(Vertex vertex) const { return words[get_bit(vertex) / 32]; }
    void insert(Vertex vertex) const { get_word(vertex) |= 1U << get_bit(vertex) % 32; }
    bool contains(Vertex vertex) const { return (get_word(vertex) >> get_bit(vertex) % 32 & 1) != 0; }

    uint32_t* words;
    uint32_t multiplier;
    unsigned shift;
  };

  void reset(size_t vertex_count);
  template <class Visitor>
  void visit_with_prefetch(std::span<const VertexKey> edges, Visitor visit) const;

  uint64_t graph_vertex_count_;
  Array<uint32_t> words_;
  View view_{};
};

}  // namespace roundtrip
