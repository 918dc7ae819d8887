// A slice is a subset of one start vertex's cycles, defined without reference to placement or timing.
//
// Given the depths of the two sides, a cycle is one head and one tail that end in the same meeting vertex
// (search/kernel.cc). It has a vertex at each of k - 1 positions: the meeting vertex, and for each side and
// each depth below the side's, the vertex of the half path at that depth, or vertex 0 if the half path is
// shorter. A self-loop counts as a head and a tail of one edge that meet at the start vertex. A slice admits
// one class of vertices at each position, so dividing a class divides the slice's cycles.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "results/cycle_graph.h"
#include "search/search.pb.h"
#include "search/vertex_class.h"

namespace roundtrip {

struct Slice {
  static constexpr unsigned kMeetingPosition = 0;

  // Throws kCorrupt.
  static Slice from_task(const SearchTask& task, unsigned search_depth);
  SearchTask to_task() const;

  unsigned get_position_count() const { return depths[kForward] + depths[kBackward] - 1; }
  // The position of the vertices of one layer, for 1 <= depth <= depths[side].
  unsigned get_position(Direction side, unsigned depth) const {
    if (depth == depths[side]) return kMeetingPosition;
    return side == kForward ? depth : depths[kForward] - 1 + depth;
  }
  // Depth 0 has only the start vertex. A slice without depths admits all vertices.
  VertexClass get_class(Direction side, unsigned depth) const {
    return depth == 0 || depths[side] == 0 ? VertexClass() : classes[get_position(side, depth)];
  }
  VertexClass get_meeting_class() const { return classes[kMeetingPosition]; }
  // Those that the slice admits, from the start vertex on, in ascending order.
  Array<Vertex> list_meeting_vertices(uint64_t graph_vertex_count) const;
  // The layers that the expansion builds.
  unsigned get_expanded_depth(Direction side) const { return std::max(depths[side] - is_reversed, 1U); }
  // The meeting vertices of the slice's half paths of `length` edges on `side`, if it has such half paths.
  std::optional<VertexClass> find_meeting_class(Direction side, unsigned length) const {
    for (unsigned depth = length + 1; depth < depths[side]; ++depth) {
      if (!get_class(side, depth).contains(0)) return std::nullopt;
    }
    const VertexClass layer_class = get_class(side, length);
    const VertexClass common{std::max(layer_class.first_key, classes[kMeetingPosition].first_key),
                             std::min(layer_class.last_key, classes[kMeetingPosition].last_key)};
    return common.first_key <= common.last_key ? std::optional(common) : std::nullopt;
  }

  bool has_meeting_residue(Vertex meeting) const {
    return meeting_modulus == 1 || meeting % meeting_modulus == meeting_residue;
  }

  // `cycle` is simple, and begins with the start vertex. A slice without depths has all such cycles.
  bool has_cycle(std::span<const Vertex> cycle) const;

  // Starts a new slice at each of `keys`, which ascend, that is in the class at `position` and not its first.
  std::vector<Slice> split_at_keys(unsigned position, std::span<const uint32_t> keys) const;
  std::vector<Slice> split_evenly(unsigned position, size_t count) const;
  // Adds the cycles of `next` and returns true, if the two differ only in adjacent classes at one position.
  bool try_merge(const Slice& next);

  Vertex start = 0;
  std::array<unsigned, 2> depths{};  // by Direction
  std::array<VertexClass, kCycleLengthMax - 1> classes{};
  // Restricts the meeting vertices to those of one partition.
  uint32_t meeting_modulus = 1;
  uint32_t meeting_residue = 0;
  bool is_reversed = false;  // see search/kernel.cc
  // Restricts the cycles of the crossing phase. See search/phases/crossing_filter.h.
  std::optional<uint8_t> exit_position;
};

}  // namespace roundtrip
