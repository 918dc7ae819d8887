// Divides the cycles of one meeting vertex into slices, when they are too many for one task.
#pragma once

#include <vector>

#include "search/paths/node_list.h"
#include "search/slice.h"

namespace roundtrip {

// Returns about `child_count` slices that together have the cycles of `slice` through `meeting`. They are
// split at the position that has the most nodes on the side that has the most walks. The result is empty only
// if no position has two vertices, which leaves one walk per length.
std::vector<Slice> split_meeting_walks(const Slice& slice, const LayeredGraph& graph, Vertex meeting,
                                       const MeetingLists& lists, double child_count);

}  // namespace roundtrip
