// The blocking pass for one slice of a heavy start vertex, in three steps.
//
// 1. Fetch the layers of both sides (search/heavy/slice_side.h). Every slice of a start repeats this.
// 2. Find the last edges into the slice's meeting vertices. Top-down reads the rows of the layers, in every
// slice
//    (search/heavy/top_down_hop.h). A scan reads the rows of the meeting vertices instead, so all slices
//    together read the graph once (search/query/meeting_scan.h).
// 3. In rounds of ascending meeting vertices, turn those edges into matches and pass them to the collector
//    (search/heavy/slice_rounds.h).
#pragma once

#include "search/paths/cycle_collector.h"
#include "search/search.h"

namespace roundtrip {

// Collects the cycles of `slice`, or a part of them, and pushes the rest as smaller slices.
void search_slice(WorkerContext& context, PartitionClient& partitions, const GraphLayout& layout,
                  const SearchLimits& limits, TaskStack& tasks, CycleCollector& collector,
                  const Slice& slice);

}  // namespace roundtrip
