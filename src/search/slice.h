// A slice is a subset of one start vertex's cycles, defined without reference to placement or timing.
//
// With forward depth f, a cycle of length L >= 2 splits after min(f, L - 1) edges into a head and a tail,
// which share the meeting vertex. Its vertices other than the start then occupy some of the k - 1 positions
// of a full-length cycle: the head's interior vertices 0, 1, ..., the meeting vertex f - 1, and the tail's
// interior vertices k - 2, k - 3, ... An unoccupied position counts as vertex 0, and a self-loop's meeting
// vertex is its start. A slice admits one class of vertices at each position, so splitting a class partitions
// its cycles.
#pragma once

#include <array>
#include <vector>

#include "results/cycle_graph.h"
#include "search/search.pb.h"

namespace roundtrip {

// Classes are defined on the low bits of ranks, which divides hubs and small vertices alike evenly.
struct VertexClass {
  bool contains(Vertex vertex) const { return (vertex & mask) == residue; }

  uint32_t mask = 0;
  uint32_t residue = 0;
};

// Records which bits differ among a set of vertices; splitting a class on one of them separates the set.
class VaryingBits {
 public:
  void add_vertex(Vertex vertex) {
    ones_ |= vertex;
    zeros_ |= ~vertex;
  }
  uint32_t get_bits() const { return ones_ & zeros_; }

 private:
  uint32_t ones_ = 0;
  uint32_t zeros_ = 0;
};

struct Slice {
  // Throws kCorrupt. `search_depth` is k, or 2 if k is 1.
  static Slice from_task(const SearchTask& task, unsigned search_depth);
  SearchTask to_task() const;

  unsigned get_depth(Direction direction) const {
    return direction == kForward ? forward_depth : search_depth - forward_depth;
  }
  // The position of the vertex that is `depth` edges from the start on one side, for 1 <= depth <= get_depth.
  unsigned get_position(Direction direction, unsigned depth) const {
    return direction == kForward ? depth - 1 : search_depth - 1 - depth;
  }
  unsigned get_meeting_position() const { return forward_depth - 1; }
  // Whether the slice has half paths that end in the meeting vertex after `length` edges.
  bool admits_length(Direction direction, unsigned length) const;

  // Splits the class at `position` into about `child_count` classes, on the lowest of `candidate_bits` that
  // it does not fix yet.
  std::vector<Slice> split(unsigned position, uint32_t candidate_bits, double child_count) const;

  Vertex start = 0;
  unsigned search_depth = 0;
  unsigned forward_depth = 0;  // 0 until the start vertex is planned
  Vertex first_meeting_vertex = 0;
  Direction smaller_side = kForward;  // an estimate; it affects only the order of work
  std::array<VertexClass, kCycleLengthMax - 1> classes{};
};

}  // namespace roundtrip
