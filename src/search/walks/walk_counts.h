// The numbers of walks, simple or not, behind the entries and pairings of a graph with one start vertex. They
// bound the memory and the time that its expansion takes.
#pragma once

#include "results/cycle_graph.h"

namespace roundtrip {

struct WalkCounts {
  void count_walks(const CycleGraph& graph);

  // These saturate.
  std::array<std::array<Array<uint32_t>, kEntryDepthMax + 1>, 2> by_entry;     // by Direction and depth
  std::array<std::array<Array<uint32_t>, 2>, kCycleLengthMax + 1> by_pairing;  // by length and Direction

  struct {
    double vertex_count;  // of entries and pairings
    double reference_count;
    std::array<double, 2> path_bytes;  // by Direction: of all entries and of the largest pairing of each set
    double pair_count;
    // Of the pairing with the most pairs.
    double pair_count_max;
    Vertex heaviest_meeting;
  } totals;
};

}  // namespace roundtrip
