// Makes the cost of a WalkGraph proportional to its edges plus its cycles.
//
// Around hubs that their neighbors pay back, nearly every closed walk visits a hub twice. A sample of the
// walks shows whether that is so, and which vertices repeat. The graph is then rewritten so that no walk
// repeats one of those vertices: each entry is divided by the subset of them that its walks contain, and only
// disjoint subsets are combined. That is repeated until enough of the sample is simple. It removes no cycle
// and duplicates no walk, so the sample affects only speed. See journal/reciprocal-hubs.md.
#pragma once

#include "search/walks/walk_graph.h"
#include "search/work_budget.h"

namespace roundtrip {

// Returns false if the graph would grow beyond `size_max`. It has the same cycles as before in either case.
bool try_remove_repeats(WalkGraph& graph, size_t size_max, const WorkBudget& budget);

}  // namespace roundtrip
