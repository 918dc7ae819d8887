// A set of cycles in factored form: the contents of one segment block.
//
// An entry stands for the simple paths between a start vertex and the entry's vertex that pass through one of
// its predecessors. Forward entries lead away from the start vertex and backward entries lead to it. The
// entries of depth 0 are the start vertices, on both sides. A pairing stands for every cycle
//
//     (path of a head entry) -> meeting vertex -> (path of a tail entry)
//
// in which no vertex repeats. All entries of a pairing have its start vertex, which is neither its meeting
// vertex nor the vertex of a deeper entry.
//
// Most lists of entries have one or two elements, so a loop per list would mostly mispredict its end. The
// graph is therefore stored in columns, and each step of the output path is one long loop over a column.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "graph/direction.h"
#include "graph/vertex.h"

namespace roundtrip {

inline constexpr unsigned kCycleLengthMax = 16;
inline constexpr unsigned kEntryDepthMax = kCycleLengthMax - 2;

// Bounds a reader's memory: the paths of all entries of a block, and those of one side of a pairing.
inline constexpr size_t kBlockPathCountMax = size_t{1} << 22;

// Throws kCorrupt if a cycle of `length` does not fit a row of `max_length` accounts.
inline void check_cycle_length(unsigned length, unsigned max_length) {
  if (length <= max_length) return;
  throw Error(ErrorCode::kCorrupt, "a block has a cycle of length {}; max_length is {}", length, max_length);
}

// The index of an entry in its layer. A column of references is a sequence of non-empty lists, and the last
// reference of each has kListEndFlag.
using Reference = uint32_t;
inline constexpr Reference kListEndFlag = Reference{1} << 31;
constexpr uint32_t get_entry_index(Reference reference) { return reference & ~kListEndFlag; }
constexpr bool is_list_end(Reference reference) { return reference >= kListEndFlag; }

struct CycleGraph {
  using Depths = std::array<unsigned, 2>;  // by Direction

  // The entries of one side and depth.
  struct Layer {
    Array<Vertex> vertices;
    Array<Reference> predecessors;  // one list per entry, which has one element at depth 1
  };

  // The pairings whose heads have one depth, and whose tails have one depth.
  struct PairingSet {
    unsigned get_cycle_length() const { return depths[kForward] + depths[kBackward] + 2; }

    Depths depths;
    Array<uint32_t> start_indexes;
    Array<Vertex> meetings;
    std::array<Array<Reference>, 2> entries;  // by Direction: one list per pairing
  };

  std::span<const Vertex> get_vertices(Direction side, unsigned depth) const {
    return depth == 0 ? starts : layers[side][depth].vertices;
  }
  // The depth of the last layer that has an entry.
  unsigned get_depth(Direction side) const;
  // The start vertices, the vertices of the layers by side and depth, and the meeting vertices by set.
  Array<Vertex> list_vertices() const;
  // Replaces each vertex with its index in the result, which has the distinct ones of list_vertices in order.
  Array<Vertex> number_vertices();

  // Returns the index of `start`, which is new unless it is the last start vertex.
  uint32_t add_start(Vertex start) {
    if (starts.empty() || starts.back() != start) starts.push_back(start);
    return static_cast<uint32_t>(starts.size() - 1);
  }
  void add_self_loop(Vertex start) { self_loops.push_back(add_start(start)); }
  // Returns the entry's index in its layer.
  uint32_t add_entry(Vertex vertex, Direction side, unsigned depth, std::span<const uint32_t> predecessors);
  size_t find_or_add_pairing_set(Depths depths);
  void add_pairing(uint32_t start_index, Vertex meeting, Depths depths, std::span<const uint32_t> heads,
                   std::span<const uint32_t> tails);
  // Removes each pairing whose element of `is_kept` is 0, in the order of the sets, and then the entries that
  // are no longer used.
  void keep_pairings(std::span<const uint32_t> is_kept);
  // Keeps the self-loops and the pairings whose length is in [min_length, max_length], and that have a walk
  // through a vertex whose element of `is_marked` is not 0.
  void keep_pairings_through(std::span<const uint8_t> is_marked, unsigned min_length, unsigned max_length);
  // `graph` has one start vertex.
  void append_graph(const CycleGraph& graph);
  size_t count_pairings() const;
  void clear();
  void shrink_to_fit();

  Array<Vertex> starts;
  Array<uint32_t> self_loops;                                   // indexes into `starts`
  std::array<std::array<Layer, kEntryDepthMax + 1>, 2> layers;  // by Direction and depth, from 1
  std::vector<PairingSet> pairing_sets;                         // some may be empty
};

// Cycles of one length: `account_indexes` has `length` indexes into the block's accounts per cycle, in
// canonical rotation. A batch has at most a few thousand cycles.
using CycleBatchVisitor = std::function<void(unsigned length, std::span<const uint32_t> account_indexes)>;

}  // namespace roundtrip
