// Makes the cost of a CycleGraph with one start vertex proportional to its references plus its cycles.
//
// Around hubs that their neighbors pay back, nearly every closed walk visits a hub twice. A sample of the
// walks shows whether that is so, and which vertices repeat. The graph is then rewritten so that no walk
// repeats one of those vertices: each entry is divided by the subset of them that its walks contain, and only
// disjoint subsets are combined. That removes no cycle and duplicates no walk, so the sample affects only
// speed. See journal/reciprocal-hubs.md.
#pragma once

#include "search/walks/walk_counts.h"
#include "search/work_budget.h"

namespace roundtrip {

// Returns up to 64 vertices that many closed walks repeat, in ascending order. Returns none if testing all
// walks is cheap, or if enough of them are simple.
std::vector<Vertex> sample_repeated_vertices(const CycleGraph& graph, const WalkCounts& counts);

// Removes the walks that repeat the start vertex or one of `vertices`, a result of sample_repeated_vertices.
// Returns false, and leaves the graph unchanged, if it would exceed `reference_count_max`.
bool try_remove_repeats(CycleGraph& graph, std::span<const Vertex> vertices, size_t reference_count_max,
                        const WorkBudget& budget);

}  // namespace roundtrip
