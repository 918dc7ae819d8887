#pragma once

#include <array>

#include "graph/direction.h"
#include "scc/worker.h"

namespace roundtrip {

inline constexpr uint8_t kNoPivot = UINT8_MAX;

struct PivotLabels {
  // By Direction and local index: the label of the first pivot to arrive.
  std::array<Array<uint8_t>, 2> pivots;
  // The local indexes that were reached backward but did not pass the label on.
  Array<uint32_t> unexpanded_indexes;

  bool is_reached(Direction direction, uint32_t index) const { return pivots[direction][index] != kNoPivot; }
};

// Collective breadth-first search in both directions at once, from every worker's `pivot`, a local index or
// kNoVertex. Its label is the worker's index, or 0 if `label_bits` is 0. `rows` is indexed by Direction. The
// search ends early once it is bound by latency.
PivotLabels traverse_from_pivot(SccWorker& worker, const std::array<Adjacency, 2>& rows, uint32_t pivot,
                                unsigned label_bits);

}  // namespace roundtrip
