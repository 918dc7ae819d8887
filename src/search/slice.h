// A slice is a subset of one start vertex's cycles, defined without reference to placement or timing.
//
// With forward depth f, a cycle of length L >= 2 splits after min(f, L - 1) edges into a head and a tail,
// which share the meeting vertex. Its vertices other than the start then occupy some of the k - 1 positions
// of a full-length cycle: the head's interior vertices 0, 1, ..., the meeting vertex f - 1, and the tail's
// interior vertices k - 2, k - 3, ... An unoccupied position counts as vertex 0, and a self-loop's meeting
// vertex is its start. A slice admits one class of vertices at each position, so splitting a class partitions
// its cycles. The planner may also divide the meeting vertices by their residue.
#pragma once

#include <array>
#include <vector>

#include "results/cycle_graph.h"
#include "search/search.pb.h"

namespace roundtrip {

// A bijection that keeps 0 at 0 and spreads consecutive ranks evenly, so that an interval of keys has its
// share of the hubs. The multiplier is unrelated to those of the hash tables and filters, which see one class
// at a time.
inline uint32_t get_class_key(Vertex vertex) { return vertex * 0x6A09E667; }

// The vertices whose keys are in [first_key, last_key].
struct VertexClass {
  static VertexClass from_vertex(Vertex vertex) { return {get_class_key(vertex), get_class_key(vertex)}; }

  bool contains(Vertex vertex) const { return get_class_key(vertex) - first_key <= last_key - first_key; }
  bool contains_all() const { return last_key - first_key == UINT32_MAX; }
  double get_fraction() const { return (static_cast<double>(last_key - first_key) + 1) / 0x1p32; }
  bool is_divisible() const { return first_key < last_key; }
  // Grows the class until it contains `vertex`.
  void add_vertex(Vertex vertex) {
    first_key = std::min(first_key, get_class_key(vertex));
    last_key = std::max(last_key, get_class_key(vertex));
  }

  uint32_t first_key = 0;
  uint32_t last_key = UINT32_MAX;
};

// The class to call add_vertex on.
inline constexpr VertexClass kNoVertices = {UINT32_MAX, 0};

inline constexpr double kSplitChildCountMax = 512;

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
  // Of the cycles other than the self-loop.
  Vertex get_min_meeting_vertex() const { return std::max(start + 1, first_meeting_vertex); }
  // Whether the slice has half paths that end in the meeting vertex after `length` edges.
  bool admits_length(Direction direction, unsigned length) const;
  bool admits_self_loop() const;
  bool has_meeting_residue(Vertex vertex) const {
    return meeting_modulus == 0 || vertex % meeting_modulus == meeting_residue;
  }
  // The lowest value from `vertex` on that leaves `meeting_residue`.
  uint64_t find_residue_vertex(uint64_t vertex) const {
    return vertex + (meeting_residue + meeting_modulus - vertex % meeting_modulus) % meeting_modulus;
  }

  // Splits the class at `position` into about `child_count` classes that divide `occupied`, a part of it,
  // evenly.
  std::vector<Slice> split_class(unsigned position, VertexClass occupied, double child_count) const;
  // Splits the meeting class into `vertex`, which it contains, and the keys below and above.
  std::vector<Slice> isolate_meeting_vertex(Vertex vertex) const;
  // For a slice that has no modulus yet.
  std::vector<Slice> split_by_residue(uint32_t modulus) const;
  std::vector<Slice> split_meeting_class(double child_count) const {
    return split_class(get_meeting_position(), classes[get_meeting_position()], child_count);
  }

  Vertex start = 0;
  unsigned search_depth = 0;
  unsigned forward_depth = 0;  // 0 until the start vertex is planned
  Vertex first_meeting_vertex = 0;
  // An estimate, which affects only how the slice is searched: the side with fewer last edges.
  Direction smaller_side = kForward;
  // If not 0, a multiple of the partition count. The slice then admits only the meeting vertices that leave
  // `meeting_residue`, which lie in one partition, and finds them with a scan (search/query/meeting_scan.h).
  uint32_t meeting_modulus = 0;
  uint32_t meeting_residue = 0;
  std::array<VertexClass, kCycleLengthMax - 1> classes{};
};

}  // namespace roundtrip
