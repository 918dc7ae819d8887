// Estimates what the slices of one start vertex cost in all, for each way of finding the last edges
// (search/heavy/slice_search.h). Costs are nanoseconds of one core.
#pragma once

#include "search/heavy/slice_memory.h"

namespace roundtrip {

// The estimated sizes of one side of a search.
struct SideSize {
  unsigned depth = 0;
  double inner_edge_count = 0;  // into the inner layers
  double outer_edge_count = 0;  // into the outermost layer
  double last_edge_count = 0;
};

struct SlicePlan {
  uint32_t slice_count;
  bool uses_scan;
};

// Selects the cheaper method, with slices that fit the memory and, unless that repeats too much work, are
// shorter than the time slice.
SlicePlan select_slice_plan(const GraphLayout& layout, const SliceMemory& memory,
                            const std::array<SideSize, 2>& sides, double time_slice_seconds);

}  // namespace roundtrip
